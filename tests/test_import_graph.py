"""import-linter checks the order of the packages, and this the modules within them."""

import graphlib
from pathlib import Path

import grimp

import riverbend


def test_no_modules_import_each_other_in_a_cycle():
    graph = grimp.build_graph("riverbend", cache_dir=None)
    # The graph omits a directory that has no __init__.py.
    assert len(graph.modules) == len(list(Path(riverbend.__file__).parent.rglob("*.py")))
    imports = {name: graph.find_modules_directly_imported_by(name) for name in graph.modules}
    assert len(list(graphlib.TopologicalSorter(imports).static_order())) == len(imports)
