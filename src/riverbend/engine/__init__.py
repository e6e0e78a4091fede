"""Import, snapshots and execution of checked plans."""
