"""Which tables of texts the kernels keep. The engine imports this, so it needs no SQL parser."""

from riverbend.model.expressions import TEXT, Call, Parameter, get_column_names, list_distinct_nodes
from riverbend.model.relations import Join, get_output_names


def discards_text_tables(join: Join) -> bool:
    """Tell whether the kernels keep only the result of the condition for each constant row.

    Its tables of texts are large. With a parameter, each run would have to compute them again.
    """
    nodes = list_distinct_nodes(join.condition) if join.condition else []
    names = get_output_names(join.right)
    columns = (get_column_names(n) for n in nodes if isinstance(n, Call) and n.type == TEXT)
    has_parameter = any(isinstance(node, Parameter) for node in nodes)
    return not has_parameter and any(item & names and item - names for item in columns)
