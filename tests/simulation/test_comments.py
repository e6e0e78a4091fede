"""A confirmed comment survives the faults and restores of the hub-loss simulation."""

import asyncio
import functools

from riverbend.owner.leader.comments import CommentSync
from riverbend.protocol.comments import AddComment, CommentDocument, ListComments
from riverbend.protocol.documents import RequestDocument, get_owner
from riverbend.protocol.encoding import decode, encode
from riverbend.system.configuration import HUB_GROUP
from tests.simulation import hub_loss_campaign
from tests.simulation.bug_search import assert_bug_is_caught, assert_paths_are_reached
from tests.simulation.injection import replace_result
from tests.simulation.network_workload import NetworkWorkload


class CommentWorkload(NetworkWorkload):
    """Adds comments, and checks at the end that each confirmed one is listed exactly once."""

    def __init__(self, deployment):
        super().__init__(deployment)
        # (request id, signed comment, LossHistory.counts before its submission)
        self._confirmed_comments = []

    async def generate_load(self):
        self.start_task(self._generate_comments())
        await super().generate_load()

    async def _generate_comments(self):
        while self.is_running:
            self.start_operation(self._add_comment(self._random.choice(self.request_ids)))
            await asyncio.sleep(self._random.expovariate(2))

    async def _add_comment(self, request_id):
        credentials, loss_counts = self._author.credentials, self._checker.losses.counts.copy()
        fields = {"author": credentials.identity.name, "text": f"At {self._simulation.now}"}
        document = CommentDocument(request_id=request_id, hospital="", **fields)
        signed = credentials.sign("comment", encode(document))
        await self._author.call_hub(AddComment(signed))
        self._confirmed_comments.append((request_id, signed, loss_counts))

    async def read_requests(self):
        await super().read_requests()
        for request_id, signed, loss_counts in self._confirmed_comments:
            restored_groups = set(self._checker.losses.counts - loss_counts)
            datasets = decode(self.requests[request_id].payload, RequestDocument).draft.datasets
            if HUB_GROUP in restored_groups and restored_groups & set(map(get_owner, datasets)):
                continue
            records = await self._author.call_hub(ListComments(request_id))
            assert [item.signed for item in records].count(signed) == 1, "a comment is lost"
            if HUB_GROUP in restored_groups:
                self._simulation.path_counts["comment before a loss of the hub"] += 1


run_seed = functools.partial(hub_loss_campaign.run_seed, create_workload=CommentWorkload)


def test_no_confirmed_comment_is_lost():
    path = "comment before a loss of the hub"
    assert_paths_are_reached(run_seed, 12, {path}, {path: 60})


def test_seeds_catch_a_hospital_that_returns_no_comments():
    bug = replace_result(CommentSync, "return_comments")
    assert_bug_is_caught(run_seed, "a comment is lost", bug)
