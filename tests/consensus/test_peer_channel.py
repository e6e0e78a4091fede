import asyncio

from riverbend.consensus.peers import _Channel


class RecordingConnection:
    def __init__(self):
        self.pings = []
        self.close_error = None

    def ping(self):
        self.pings.append(asyncio.get_running_loop().create_future())
        return self.pings[-1]

    def close(self, error):
        self.close_error = error


def run_checks(check_count, sent_byte_count, is_confirmed=False, answers_pings=False):
    """Check a channel once a second. Return its connection, and the second when it closed."""

    async def check_channel():
        connection = RecordingConnection()
        channel = _Channel(connection)
        for second in range(check_count):
            channel.sent_byte_count += sent_byte_count
            channel.is_confirmed = is_confirmed
            channel.check_connection(second)
            if connection.close_error:
                return connection, second
            if answers_pings and not connection.pings[-1].done():
                connection.pings[-1].set_result(b"")
        return connection, None

    return asyncio.run(check_channel())


def test_an_unanswered_ping_closes_the_connection_later_if_data_precedes_it():
    assert run_checks(60, 100)[1] == 6
    assert run_checks(60, 10 * 2**20)[1] == 16


def test_a_connection_with_responses_is_not_pinged():
    connection, closed_at = run_checks(60, 100, is_confirmed=True)
    assert (connection.pings, closed_at) == ([], None)


def test_an_unused_connection_is_pinged_every_20_seconds():
    connection, closed_at = run_checks(60, 0, answers_pings=True)
    assert (len(connection.pings), closed_at) == (3, None)
