"""An owner's scheduler and workers."""
