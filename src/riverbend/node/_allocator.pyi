def install_allocator() -> None:
    """Allocate this process's later small objects in slabs. A second call has no effect."""

def release_empty_slabs() -> None:
    """Return the pages that hold no object to the operating system."""
