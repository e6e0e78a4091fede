import resource
import threading

from riverbend.engine.memory import limit_allocations


def test_overlapping_threads_leave_the_data_limit_unchanged():
    expected_limits = resource.getrlimit(resource.RLIMIT_DATA)
    has_entered, has_first_exited = threading.Event(), threading.Event()

    def exit_after_first_thread():
        with limit_allocations():
            has_entered.set()
            has_first_exited.wait(10)

    thread = threading.Thread(target=exit_after_first_thread)
    with limit_allocations():
        assert resource.getrlimit(resource.RLIMIT_DATA) != expected_limits
        thread.start()
        has_entered.wait(0.2)
    has_first_exited.set()
    thread.join()
    assert resource.getrlimit(resource.RLIMIT_DATA) == expected_limits
