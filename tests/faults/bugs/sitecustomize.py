"""Injects the deliberate bug that FAULTS_BUG names into each node; see docs/fault-testing.md."""

import os
import sys
from pathlib import Path

if {"riverbend.owner", "riverbend.hub"}.intersection(sys.orig_argv):
    sys.path.append(str(Path(__file__).parents[3]))
    from tests.simulation.mutations import mutate_function
    from tests.simulation.release_mutations import RELEASE_BUGS

    for mutation in RELEASE_BUGS[os.environ["FAULTS_BUG"]][1:]:
        mutate_function(*mutation).start()
