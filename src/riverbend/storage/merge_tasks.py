"""The task that a node gives its merge process. Nodes import this, so it loads no pyarrow."""

import msgspec

MERGE_MODULE_NAME = "riverbend.storage.merging"


class MergeTask(msgspec.Struct, frozen=True):
    """Apply an increment, if there is one, and an exclusion list to a snapshot."""

    current_path: str
    output_directory: str
    increment_path: str = ""
    # By table, the key columns that the operator has named.
    keys: dict[str, tuple[str, ...]] = {}
    exclusion_list: bytes = b""
    threshold_secret: bytes = b""
