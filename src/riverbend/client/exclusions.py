"""An operator's calls for a dataset's list of excluded patients."""

import asyncio
import os
from collections.abc import Iterable
from typing import NamedTuple

from riverbend.client.base import BaseClient
from riverbend.model.request_file import check_dataset_name
from riverbend.protocol import exclusion_calls as calls
from riverbend.system.errors import ConflictError, InvalidRequestError


class ExclusionCounts(NamedTuple):
    """The patients whom one call has added, and all who are on the list."""

    added_count: int
    total_count: int


class ExclusionClient(BaseClient):
    """Identifiers stay in this process. The hospital gets only their tokens."""

    async def exclude_patients(
        self, dataset: str, identifiers: Iterable[str | int], *, is_complete: bool = False
    ) -> ExclusionCounts:
        """Leave the patients out of every later import of dataset. This cannot be undone.

        After a restore, is_complete states that identifiers has every patient ever excluded.
        """
        import numpy as np

        from riverbend.importing.exclusions import TOKEN_TYPE, compute_tokens, parse_identifiers

        index = await self._get_exclusion_index(dataset)
        stored_key = index.key if index else None
        key = stored_key or os.urandom(calls.KEY_BYTES)
        tokens = await asyncio.to_thread(
            lambda: compute_tokens(parse_identifiers(identifiers), key)
        )
        part_ids = list(index.part_ids) if index else []
        listed = np.unique(np.frombuffer(await self._read_tokens(dataset, part_ids), TOKEN_TYPE))
        added = np.setdiff1d(tokens, listed)
        if len(listed) + len(added) > calls.MAX_EXCLUDED_PATIENT_COUNT:
            raise InvalidRequestError(
                f"a list has at most {calls.MAX_EXCLUDED_PATIENT_COUNT:,} patients"
            )
        content = added.tobytes()
        # An empty part creates the list.
        for start in range(0, max(len(content), not stored_key), calls.MAX_PART_BYTES):
            part = content[start : start + calls.MAX_PART_BYTES]
            await self.call_hospital(calls.AddExclusionPart(dataset, key, part))
            part_ids += [calls.compute_part_id(part)] * bool(part)
        await self.call_hospital(calls.ConfirmExclusions(dataset, part_ids, is_complete))
        return ExclusionCounts(len(added), len(listed) + len(added))

    async def get_exclusion_list(self, dataset: str) -> calls.ExclusionList | None:
        """Return the exclusion_list for import_files, or None if dataset has none."""
        if not (index := await self._get_exclusion_index(dataset)):
            return None
        if index.may_be_incomplete or not index.key:
            raise ConflictError(calls.describe_incomplete_list(dataset))
        tokens = await self._read_tokens(dataset, index.part_ids)
        return calls.ExclusionList(index.key, tokens, calls.compute_list_version(index.part_ids))

    async def _get_exclusion_index(self, dataset: str) -> calls.ExclusionIndex | None:
        self._require_role("exclude patients", "operator")
        check_dataset_name(dataset)
        return await self.call_hospital(calls.GetExclusionIndex(dataset))

    async def _read_tokens(self, dataset: str, part_ids: list[str]) -> bytes:
        parts = [await self.call_hospital(calls.ReadExclusionPart(dataset, i)) for i in part_ids]
        return b"".join(parts)
