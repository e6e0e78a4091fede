"""The version of tiles, which a node imports without NumPy."""

# Increment this with each change of the arrays that a snapshot gives. Replicas with different
# versions may have a patient in different segments, so they never share a run or a chunk.
TILE_VERSION = 3
