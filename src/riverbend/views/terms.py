"""What a request's optional keys permit, in the words that data owners read before they approve."""

from riverbend.model.request_file import RequestDraft
from riverbend.system.text import format_count


def describe_terms(draft: RequestDraft) -> list[str]:
    """Return a paragraph for each key that widens or limits an approval."""
    paragraphs = {
        "all_researchers": (
            "All researchers: every present and future researcher of the consortium may run it "
            f"without a further approval, up to {format_count(draft.max_runs, 'run')} each. Each "
            "reads only her own results. A dataset's library cap, by default a twentieth of its "
            "budget, limits what one researcher spends in a year on all such requests."
        ),
        "catalog": (
            "Catalog: once its author has read a result, every researcher and the hub can read "
            "each hospital's own noised cells, and query them at no charge. Only the author runs "
            "it. After a revocation the hub stops serving that hospital's cells, but a revocation "
            "cannot recall cells that were already downloaded."
        ),
        "shared": (
            "Shared: an equal run of any shared request, by any researcher, may reuse the noised "
            "values that a hospital has released for this one, at no further charge. That "
            "researcher can tell that the question was asked before."
        ),
        "reuse_days": (
            f"Reuse: for {format_count(draft.reuse_days, 'day')}, an equal run may get the "
            "noised values that a hospital has released, at no further charge, also after an "
            "import. An exclusion of patients ends that."
        ),
        "paced": (
            "Paced: its runs are charged to the paced share of a dataset's budget, which unlocks "
            "day by day. Where a dataset has no paced share, they are charged like any other run."
        ),
        "expires_on": (
            f"Expiry: after {draft.expires_on} (UTC), hospitals decline its runs and charge "
            "nothing. Results and catalog cells from before then stay readable."
        ),
    }
    return [text for key, text in paragraphs.items() if getattr(draft, key)]
