"""The commands in the hub's log. The proposing replica has checked the caller and signatures."""

from riverbend.node.store import Command, StoreRevocations
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.hub_calls import Report


class AddRequest(Command, frozen=True):
    """Store a signed RequestDocument as pending."""

    request: Signed
    submitted_at: Count


class WithdrawRequest(Command, frozen=True):
    """Withdraw a request if it is pending."""

    request_id: Name


class AdmitRun(Command, frozen=True):
    """Open a signed RunDocument that its request's limits allow."""

    run: Signed
    admitted_at: Count
    # The part of the run's deadline that has passed before this command was proposed.
    waited_milliseconds: Count = 0


class CloseRun(Command, frozen=True):
    """Close a run whose deadline has passed, and exclude the owners that have not answered."""

    run_id: Name


class OpenSession(Command, frozen=True):
    """Start an owner's session."""

    owner: Name
    nonce: bytes


class ApplyReport(Command, frozen=True):
    """Apply an owner's receipt, decisions, answers and dataset information."""

    owner: Name
    report: Report


class SetOwnerRemoved(Command, frozen=True):
    """Remove a hospital from the network, or admit it again."""

    owner: Name
    is_removed: bool
    # False in the commands of release 0.1, which left accepted, undelivered claims charged.
    refuses_deliveries: bool = False


HubCommand = (
    AddRequest
    | WithdrawRequest
    | AdmitRun
    | CloseRun
    | OpenSession
    | ApplyReport
    | SetOwnerRemoved
    | StoreRevocations
)
