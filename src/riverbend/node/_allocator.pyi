def install_allocator() -> None:
    """Allocate later small objects in slabs, if 256 MiB of address space can be reserved."""

def release_empty_slabs() -> None:
    """Return the pages that hold no object to the operating system."""
