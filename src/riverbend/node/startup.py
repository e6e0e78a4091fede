"""The entry point of a node process."""

import gc
import logging
import pkgutil
import resource
import sys
from pathlib import Path

import uvloop

from riverbend.system.configuration import NodeConfig, load_config
from riverbend.system.core_dumps import disable_core_dumps
from riverbend.system.errors import InvalidRequestError, RiverbendError
from riverbend.system.files import try_lock_file
from riverbend.system.logs import configure_logging
from riverbend.system.processes import ForkServer
from riverbend.system.tracing import configure_tracing

_logger = logging.getLogger(__name__)


def run_node(class_name: str, child_module: str) -> None:
    """Run the Node whose configuration file is the process's argument, and exit."""

    async def serve() -> int:
        # The children's template imports its libraries while this process imports the node's.
        fork_server = ForkServer(child_module, config_path)
        # Imports make no garbage. The node enables collection once it has started.
        gc.disable()
        return int(await pkgutil.resolve_name(class_name)(fork_server, config).run_until_stopped())

    try:
        disable_core_dumps()
        config_path = str(Path(sys.argv[1]).absolute())
        config = load_config(config_path, NodeConfig)
        configure_logging(config.name)
        configure_tracing(config.trace_directory, config.name)
        # Each client has a connection, and a login shell allows only 1,024 descriptors.
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        Path(config.data_directory).mkdir(mode=0o700, parents=True, exist_ok=True)
        with config.lock_path.open("a") as lock_file:
            if not try_lock_file(lock_file.fileno()):
                raise InvalidRequestError(f"another node uses {config.data_directory}")
            sys.exit(uvloop.run(serve()))
    except (RiverbendError, OSError) as error:
        _logger.critical("cannot run the node: %s", error)
        sys.exit(1)
