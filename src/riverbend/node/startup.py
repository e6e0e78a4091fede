"""The entry point of a node process."""

import importlib
import logging
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

import uvloop

from riverbend.node.children import fork_template
from riverbend.node.memory import configure_allocators
from riverbend.system.configuration import NodeConfig, load_config
from riverbend.system.errors import InvalidRequestError, RiverbendError
from riverbend.system.files import try_lock_file
from riverbend.system.monitoring import configure_logging

if TYPE_CHECKING:
    from riverbend.node.base import Node

_logger = logging.getLogger(__name__)


def run_node(node_module: str, node_class: str, child_module: str) -> None:
    """Run the node whose configuration file is the process's argument, and exit.

    The children share the modules that are imported by now. node_module is imported later.
    """

    async def serve(create_node: Callable[[str, NodeConfig], "Node"]) -> int:
        return await create_node(config_path, config).run_until_stopped()

    try:
        config_path = str(Path(sys.argv[1]).absolute())
        config = load_config(config_path, NodeConfig)
        configure_logging(config.name)
        Path(config.data_directory).mkdir(mode=0o700, parents=True, exist_ok=True)
        with config.lock_path.open("a") as lock_file:
            if not try_lock_file(lock_file.fileno()):
                raise InvalidRequestError(f"another node uses {config.data_directory}")
            fork_template(child_module)
            configure_allocators()
            create_node = getattr(importlib.import_module(node_module), node_class)
            sys.exit(uvloop.run(serve(create_node)))
    except (RiverbendError, OSError) as error:
        _logger.critical("cannot run the node: %s", error)
        sys.exit(1)
