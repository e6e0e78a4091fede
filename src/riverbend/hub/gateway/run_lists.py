"""Lists of runs and prefixes of run ids, which span every group that has had a slot."""

import operator

from riverbend.hub import messages
from riverbend.hub.gateway.router import Router
from riverbend.hub.gateway.runs import RunApi
from riverbend.hub.groups.calls import FindGroupRuns, GroupRunPage, ListGroupRuns
from riverbend.hub.groups.clients import gather_by_group, require_results
from riverbend.hub.link import ReplicaLink
from riverbend.hub.listings import select_unique_id
from riverbend.node.service import LargeReply
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.hub_calls import ListRuns, ResolveId, RunPage
from riverbend.system.configuration import GOVERNANCE_GROUP
from riverbend.system.errors import NotFoundError, UnavailableError
from riverbend.system.text import quote_value
from riverbend.transport.identity import ROLES, Identity

_MAX_KEY: messages.RunKey = (2**62, 0, "")


def merge_pages(pages: list[GroupRunPage], limit: int) -> RunPage:
    """Return the newest rows of pages, down to the first that another group's run could precede."""
    last_keys = [page.rows[-1][0] for page in pages if page.has_more]
    min_key = max(last_keys, default=None)
    keyed_rows = [item for page in pages for item in page.rows]
    keyed_rows.sort(key=operator.itemgetter(0), reverse=True)
    rows, byte_count = [], 0
    for key, row in keyed_rows[:limit]:
        if (min_key and key < min_key) or byte_count >= messages.RUN_PAGE_BYTES:
            break
        rows.append(row)
        byte_count += len(row.title) + len(row.run)
    return RunPage(rows, rows[-1].id if last_keys or len(rows) < len(keyed_rows) else None)


class RunLists:
    """A list is refused while one of the groups does not answer, since it could omit runs."""

    def __init__(self, link: ReplicaLink, router: Router, runs: RunApi) -> None:
        self._link = link
        self._router = router
        self._runs = runs

    def register_calls(self) -> None:
        """Replace the router's handlers of ListRuns and ResolveId."""
        router = self._router
        router.service.register(ListRuns, ["researcher"], self._list_runs)
        router.service.register(ResolveId, ROLES, self._resolve_id)
        router.register_group_call(FindGroupRuns, ["researcher"], self._find_group_runs)
        router.register_group_call(ListGroupRuns, ["researcher"], self._list_group_runs)

    async def _list_groups(self, caller: Identity, request_id: str | None = None) -> list[str]:
        """This gateway's routing table may lack a group that has just admitted a run."""
        call = messages.ListAssignedGroups(request_id)
        return call.decode_reply(await self._router.send_governance_call(call, caller))

    async def _call_groups(
        self, groups: list[str], caller: Identity, call: Call[Reply]
    ) -> list[Reply]:
        call_group = self._router.call_group
        return require_results(
            await gather_by_group(groups, lambda group: call_group(group, caller, call))
        )

    async def _find_keys(
        self, groups: list[str], caller: Identity, call: FindGroupRuns
    ) -> dict[str, messages.RunKey]:
        replies = await self._call_groups(groups, caller, call)
        return {key[2]: key for keys in replies for key in keys}

    async def _resolve_id(self, caller: Identity, call: ResolveId) -> object:
        is_run = call.kind == "run" and caller.role == "researcher"
        if not is_run or len(groups := await self._list_groups(caller)) == 1:
            return await self._router.route_call(GOVERNANCE_GROUP, caller, call)
        keys = await self._find_keys(groups, caller, FindGroupRuns(call.prefix, True))
        keys = keys or await self._find_keys(groups, caller, FindGroupRuns(call.prefix, False))
        return select_unique_id(list(keys), caller, call)

    async def _list_runs(self, caller: Identity, call: ListRuns) -> object:
        if len(groups := await self._list_groups(caller, call.request_id)) == 1:
            return await self._router.route_call(GOVERNANCE_GROUP, caller, call)
        before_key = _MAX_KEY
        if call.before:
            keys = await self._find_keys(groups, caller, FindGroupRuns(call.before, True))
            if call.before not in keys:
                run_id = quote_value(call.before)
                raise NotFoundError(f"{caller.name} has no run with the id {run_id}")
            before_key = keys[call.before]
        pages = await self._call_groups(groups, caller, ListGroupRuns(call, before_key))
        return merge_pages(pages, call.limit)

    async def _find_group_runs(self, caller: Identity, call: FindGroupRuns) -> object:
        query = messages.FindRunKeys(caller.name, [call.prefix], call.allows_omissions)
        return await self._link.call(query)

    async def _list_group_runs(self, caller: Identity, call: ListGroupRuns) -> LargeReply:
        async def build_page() -> GroupRunPage:
            page = await self._runs.build_page(caller, call.listing, call.before_key)
            query = messages.FindRunKeys(caller.name, [row.id for row in page.rows], True)
            keys = await self._link.call(query)
            if len(keys) < len(page.rows):
                raise UnavailableError("the group was restored while its runs were listed")
            return GroupRunPage(list(zip(keys, page.rows, strict=True)), page.last_id is not None)

        return LargeReply(messages.RUN_PAGE_BYTES, build_page)
