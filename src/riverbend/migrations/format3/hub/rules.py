"""The version of the rules by which the hub's log is applied.

Replicas have checkpoints at different entries, so an entry must always apply as it first did. The
rules therefore change at a log entry: the first OpenStore that names a higher version.
"""

from riverbend.migrations.format3.store import Store

# Those of release 0.2, and those of this release.
LEGACY_RULES_VERSION, RULES_VERSION = 2, 3


class Rules:
    """is_legacy is True until the log has adopted RULES_VERSION."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self.is_legacy = store.get_setting("rules_version") < RULES_VERSION

    def adopt_version(self, version: int) -> bool:
        """Apply later entries by the rules of version. Return whether that is a change."""
        if not self.is_legacy or version < RULES_VERSION:
            return False
        self._store.set_setting("rules_version", RULES_VERSION)
        self.is_legacy = False
        return True
