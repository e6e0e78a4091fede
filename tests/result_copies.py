"""A client answers from its stored copy of a result, so a test of the hub needs one without any."""

import tomllib

import tomli_w

import riverbend

UNWRITABLE_DIRECTORY = "/dev/null/results"


def _write_profile(profile_path, output_path, result_directory):
    fields = tomllib.loads(profile_path.read_text())
    if fields.get("partial_key"):
        output_path.write_text(tomli_w.dumps(fields | {"result_directory": result_directory}))


def _connect_researcher(cluster, result_directory):
    profile_path = cluster.get_profile_path("rika")
    output_path = profile_path.with_suffix(".variant")
    _write_profile(profile_path, output_path, result_directory)
    return riverbend.connect(output_path)


def disable_result_copies(cluster):
    """Make every later client and command of cluster's researchers read results from the hub."""
    for profile_path in cluster.get_profile_path("rika").parent.glob("*.toml"):
        _write_profile(profile_path, profile_path, UNWRITABLE_DIRECTORY)


def connect_without_copies(cluster):
    """Connect as Rika with a client that neither stores nor finds a copy of a result."""
    return _connect_researcher(cluster, UNWRITABLE_DIRECTORY)


def connect_with_copies(cluster):
    """Connect as Rika with a client that uses the default result_directory."""
    return _connect_researcher(cluster, "")
