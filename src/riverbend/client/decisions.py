"""What a data owner's decision achieved, which a race or an outage can make differ from its aim."""

from typing import NamedTuple

from riverbend.client.models import Request
from riverbend.protocol.documents import DecisionDocument, get_owner
from riverbend.protocol.encoding import decode
from riverbend.protocol.hub_calls import Decision, DecisionState
from riverbend.protocol.owner_calls import RecordedDecisions
from riverbend.system.errors import ConflictError, RiverbendError, UnavailableError

STATES_BY_KIND: dict[str, DecisionState] = {
    "approve": "approved",
    "reject": "rejected",
    "revoke": "revoked",
}


class DecisionOutcome(NamedTuple):
    """remark says what took effect. It is empty if that is just what was asked for.

    request is None if the hub has not confirmed the outcome.
    """

    request: Request | None
    remark: str = ""
    error_type: type[RiverbendError] | None = None

    def get_request(self) -> Request:
        """Return the request, or raise the remark if the decision lost or is unconfirmed."""
        if self.error_type or self.request is None:
            raise (self.error_type or UnavailableError)(self.remark)
        return self.request


def assess_approval(request: Request, dataset: str, data_owner: str) -> DecisionOutcome:
    """Compare data_owner's approval with the request that the hub then reports."""
    standing = request.decisions[dataset]
    if standing.state == "approved":
        remark = "" if standing.data_owner == data_owner else _describe_earlier(standing)
        if request.state in ("rejected", "withdrawn"):
            remark += f" The request is {request.state}, so it cannot run."
        return DecisionOutcome(request, remark.strip())
    cause = f"the request is {request.state}."
    if standing.state != "pending":
        cause = _describe_earlier(standing)
    return DecisionOutcome(request, f"The approval has no effect: {cause}", ConflictError)


def assess_block(
    request: Request,
    decision: DecisionDocument,
    data_owner: str,
    recorded: RecordedDecisions | None,
) -> DecisionOutcome:
    """Compare data_owner's rejection or revocation with the request that the hub then reports."""
    standing, is_rejection = request.decisions[decision.dataset], decision.kind == "reject"
    error_type = ConflictError if is_rejection and request.state != "rejected" else None
    if request.state == "pending":
        remark = (
            f"{get_owner(decision.dataset)} takes part in no run of the request, and this is "
            "final. After its earlier approval, a withdrawal or a restore of the hub, the request "
            "stays pending until an undecided hospital answers."
        )
        return DecisionOutcome(request, remark, UnavailableError if is_rejection else None)
    if (standing.data_owner, standing.reason) != (data_owner, decision.reason):
        return DecisionOutcome(request, _describe_earlier(standing, decision.reason), error_type)
    remark = ""
    if request.state == "withdrawn":
        remark = "The request was already withdrawn."
    elif request.state == "integrated" and is_rejection:
        remark = (
            "The request was already integrated, so the rejection acts as a revocation: "
            f"{get_owner(decision.dataset)} takes part in no further run. This is final."
        )
    elif request.state == "rejected" and not is_rejection:
        remark = "The request was not yet integrated, so it is rejected for every hospital."
    if recorded and recorded.approval and recorded.approval.data_owner != data_owner:
        remark = remark or f"You have {STATES_BY_KIND[decision.kind]} the request."
        remark += f" Your decision overrides the approval of {recorded.approval.data_owner}."
    return DecisionOutcome(request, remark.strip(), error_type)


def assess_unconfirmed(
    decision: DecisionDocument, data_owner: str, recorded: RecordedDecisions | None
) -> DecisionOutcome:
    """Describe a decision that timed out. recorded is None if the hospital does not answer."""
    hospital = get_owner(decision.dataset)
    entry = recorded and (recorded.block or (decision.kind == "approve" and recorded.approval))
    if not entry:
        remark = f"{describe_outage(hospital)} The decision may still apply; repeating it is safe."
        return DecisionOutcome(None, remark, UnavailableError)
    document = decode(entry.decision.payload, DecisionDocument)
    standing = Decision(STATES_BY_KIND[document.kind], entry.data_owner, document.reason)
    if (entry.data_owner, document) != (data_owner, decision):
        effect = _describe_earlier(standing, decision.reason)
    elif decision.kind == "approve":
        effect = f"{hospital} has recorded your approval."
    else:
        effect = f"{hospital} has {standing.state} it for good, and takes part in no further run."
    advice = "The hub has not confirmed this yet; repeat the decision later to be sure that it has."
    return DecisionOutcome(None, f"{effect} {advice}", UnavailableError)


def describe_outage(hospital: str) -> str:
    """Return the probable cause of a hospital's silence, and the remedy."""
    return (
        f"{hospital} did not answer: it needs a majority of its replicas and, after a restore or "
        "a reboot, the hub. Ask its operator to start whatever `riverbend group status` shows to "
        "be down."
    )


def _describe_earlier(standing: Decision, unrecorded_reason: str = "") -> str:
    text = f"{standing.data_owner} had already {standing.state} this"
    text += f", with the reason “{standing.reason}”." if standing.reason else "."
    if unrecorded_reason:
        text += f" Your reason, “{unrecorded_reason}”, was not recorded; send it to the author."
    return text
