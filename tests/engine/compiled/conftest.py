import datetime
import random

import pytest

from tests.query.generator import generate_rows, write_rows


@pytest.fixture(scope="session")
def uneven_snapshot(tmp_path_factory):
    """Small patients, and ones around each size at which a sort, a search or the kernel changes.

    One of them has a single date.
    """
    rows, source = generate_rows(5, 80), random.Random(5)
    samples = list(rows)
    for number, count in enumerate([16, 17, 63, 64, 65, 128, 129, 200, 384, 385, 600], 10**6):
        changes = {"patient_id": number}
        changes |= {"admit_date": datetime.date(2020, 2, 29)} if count == 200 else {}
        drawn = source.choices(samples, k=count)
        rows += [row | changes | {"visit_id": source.getrandbits(40)} for row in drawn]
    return write_rows(rows, tmp_path_factory.mktemp("uneven"), segment_row_count=1500)
