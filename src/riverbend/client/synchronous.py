"""The synchronous client. Its event loop has its own thread, so it also works inside another."""

import asyncio
import functools
import os
import queue
import threading
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from riverbend.client.asynchronous import AsyncClient

Parameters = ParamSpec("Parameters")
T = TypeVar("T")
# Calls of callbacks, and then None once the coroutine has ended.
_CallbackQueue = queue.SimpleQueue[Callable[[], object] | None]
_loops_by_process_id: dict[int, asyncio.AbstractEventLoop] = {}


def _get_loop() -> asyncio.AbstractEventLoop:
    """Return the loop that all clients of a process share. A forked child starts its own.

    It is never uvloop, whatever the event loop policy: in a daemon thread, uvloop causes a
    segmentation fault if an event arrives after the interpreter has been finalized.
    """
    process_id = os.getpid()
    if process_id not in _loops_by_process_id:
        loop = asyncio.SelectorEventLoop()
        # setdefault is atomic. A lock could be inherited by a forked child while it is held.
        if _loops_by_process_id.setdefault(process_id, loop) is loop:
            threading.Thread(target=loop.run_forever, name="riverbend", daemon=True).start()
        else:
            loop.close()
    return _loops_by_process_id[process_id]


def _run_coroutine(coroutine: Coroutine[Any, Any, T], callbacks: _CallbackQueue) -> T:
    """Run the callbacks on the calling thread, where one that blocks cannot stall the loop."""
    future = asyncio.run_coroutine_threadsafe(coroutine, _get_loop())
    try:
        future.add_done_callback(lambda _: callbacks.put(None))
        while callback := callbacks.get():
            callback()
        return future.result()
    finally:
        future.cancel()


def _wrap_method(
    method: Callable[Concatenate[AsyncClient, Parameters], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", Parameters], T]:
    def call(self: "Client", /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> T:
        callbacks = _CallbackQueue()

        def defer_callback(argument: Any) -> Any:
            if not callable(argument):
                return argument
            return lambda *values: callbacks.put(functools.partial(argument, *values))

        arguments: Any = map(defer_callback, args)
        options: Any = {name: defer_callback(value) for name, value in kwargs.items()}
        return _run_coroutine(method(self.asynchronous, *arguments, **options), callbacks)

    functools.update_wrapper(call, method)
    return call


class Client:
    """AsyncClient's methods, blocking and thread-safe. Callbacks run on the caller's thread."""

    def __init__(
        self, profile: str | os.PathLike[str], address: str | None, timeout_seconds: float
    ) -> None:
        self.asynchronous = client = AsyncClient(profile, address, timeout_seconds)
        self.name, self.role, self.group = client.name, client.role, client.group

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        """Run a coroutine that uses self.asynchronous. KeyboardInterrupt cancels it."""
        return _run_coroutine(coroutine, _CallbackQueue())

    close = _wrap_method(AsyncClient.close)
    resolve_id = _wrap_method(AsyncClient.resolve_id)
    get_node_status = _wrap_method(AsyncClient.get_node_status)
    list_datasets = _wrap_method(AsyncClient.list_datasets)
    list_run_costs = _wrap_method(AsyncClient.list_run_costs)
    get_request = _wrap_method(AsyncClient.get_request)
    wait_for_request = _wrap_method(AsyncClient.wait_for_request)
    list_absent_hospitals = _wrap_method(AsyncClient.list_absent_hospitals)
    list_requests = _wrap_method(AsyncClient.list_requests)
    add_comment = _wrap_method(AsyncClient.add_comment)
    list_comments = _wrap_method(AsyncClient.list_comments)
    load_comment_threads = _wrap_method(AsyncClient.load_comment_threads)
    watch_notifications = _wrap_method(AsyncClient.watch_notifications)
    check_request = _wrap_method(AsyncClient.check_request)
    check_study = _wrap_method(AsyncClient.check_study)
    dry_run = _wrap_method(AsyncClient.dry_run)
    submit_request = _wrap_method(AsyncClient.submit_request)
    resubmit_request = _wrap_method(AsyncClient.resubmit_request)
    withdraw_request = _wrap_method(AsyncClient.withdraw_request)
    check_run = _wrap_method(AsyncClient.check_run)
    submit_run = _wrap_method(AsyncClient.submit_run)
    execute_run = _wrap_method(AsyncClient.execute_run)
    quote_margin = _wrap_method(AsyncClient.quote_margin)
    find_earlier_run = _wrap_method(AsyncClient.find_earlier_run)
    is_key_used = _wrap_method(AsyncClient.is_key_used)
    bind_key = _wrap_method(AsyncClient.bind_key)
    refuse_attempts = _wrap_method(AsyncClient.refuse_attempts)
    list_runs = _wrap_method(AsyncClient.list_runs)
    resume_run = _wrap_method(AsyncClient.resume_run)
    get_run = _wrap_method(AsyncClient.get_run)
    wait_for_result = _wrap_method(AsyncClient.wait_for_result)
    find_provisional_result = _wrap_method(AsyncClient.find_provisional_result)
    list_catalogs = _wrap_method(AsyncClient.list_catalogs)
    get_catalog = _wrap_method(AsyncClient.get_catalog)
    query_catalog = _wrap_method(AsyncClient.query_catalog)
    list_library = _wrap_method(AsyncClient.list_library)
    submit_library = _wrap_method(AsyncClient.submit_library)
    submit_row_histogram = _wrap_method(AsyncClient.submit_row_histogram)
    fit_model = _wrap_method(AsyncClient.fit_model)
    compare_groups = _wrap_method(AsyncClient.compare_groups)
    choose_fit_id = _wrap_method(AsyncClient.choose_fit_id)
    mark_fit_delivered = _wrap_method(AsyncClient.mark_fit_delivered)
    get_fit = _wrap_method(AsyncClient.get_fit)
    build_report = _wrap_method(AsyncClient.build_report)
    decide_request = _wrap_method(AsyncClient.decide_request)
    decide_requests = _wrap_method(AsyncClient.decide_requests)
    get_study = _wrap_method(AsyncClient.get_study)
    list_inbox = _wrap_method(AsyncClient.list_inbox)
    preview_zcdp_move = _wrap_method(AsyncClient.preview_zcdp_move)
    preview_approval = _wrap_method(AsyncClient.preview_approval)
    list_budgets = _wrap_method(AsyncClient.list_budgets)
    approve_request = _wrap_method(AsyncClient.approve_request)
    reject_request = _wrap_method(AsyncClient.reject_request)
    revoke_request = _wrap_method(AsyncClient.revoke_request)
    get_budget = _wrap_method(AsyncClient.get_budget)
    get_spending = _wrap_method(AsyncClient.get_spending)
    set_policy = _wrap_method(AsyncClient.set_policy)
    confirm_budget = _wrap_method(AsyncClient.confirm_budget)
    open_year = _wrap_method(AsyncClient.open_year)
    list_debits = _wrap_method(AsyncClient.list_debits)
    get_release = _wrap_method(AsyncClient.get_release)
    label_debit = _wrap_method(AsyncClient.label_debit)
    get_group_status = _wrap_method(AsyncClient.get_group_status)
    add_member = _wrap_method(AsyncClient.add_member)
    remove_member = _wrap_method(AsyncClient.remove_member)
    vouch = _wrap_method(AsyncClient.vouch)
    list_data_owners = _wrap_method(AsyncClient.list_data_owners)
    add_data_owner = _wrap_method(AsyncClient.add_data_owner)
    remove_data_owner = _wrap_method(AsyncClient.remove_data_owner)
    upload_snapshot = _wrap_method(AsyncClient.upload_snapshot)
    get_threshold_secret = _wrap_method(AsyncClient.get_threshold_secret)
    exclude_patients = _wrap_method(AsyncClient.exclude_patients)
    get_exclusion_list = _wrap_method(AsyncClient.get_exclusion_list)
    discard_snapshot = _wrap_method(AsyncClient.discard_snapshot)
    check_row_counts = _wrap_method(AsyncClient.check_row_counts)
    check_data_through = _wrap_method(AsyncClient.check_data_through)
    publish_dataset = _wrap_method(AsyncClient.publish_dataset)
    confirm_dataset = _wrap_method(AsyncClient.confirm_dataset)
    list_snapshots = _wrap_method(AsyncClient.list_snapshots)
    publish_revocation_list = _wrap_method(AsyncClient.publish_revocation_list)
    set_hospital_removed = _wrap_method(AsyncClient.set_hospital_removed)
