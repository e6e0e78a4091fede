"""The entry point of a node process."""

import logging
import sys
from collections.abc import Callable
from pathlib import Path

import uvloop

from riverbend.node.base import Node
from riverbend.system.configuration import NodeConfig, load_config
from riverbend.system.errors import InvalidRequestError, RiverbendError
from riverbend.system.files import try_lock_file
from riverbend.system.monitoring import configure_logging

_logger = logging.getLogger(__name__)


def run_node(create_node: Callable[[str, NodeConfig], Node]) -> None:
    """Run the node whose configuration file is the process's argument, and exit."""

    async def serve() -> int:
        return await create_node(config_path, config).run_until_stopped()

    try:
        config_path = str(Path(sys.argv[1]).absolute())
        config = load_config(config_path, NodeConfig)
        configure_logging(config.name)
        Path(config.data_directory).mkdir(mode=0o700, parents=True, exist_ok=True)
        with config.lock_path.open("a") as lock_file:
            if not try_lock_file(lock_file.fileno()):
                raise InvalidRequestError(f"another node uses {config.data_directory}")
            sys.exit(uvloop.run(serve()))
    except (RiverbendError, OSError) as error:
        _logger.critical("cannot run the node: %s", error)
        sys.exit(1)
