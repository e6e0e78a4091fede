"""The hub loss campaign on a network that release 0.3 left with open runs and unapplied logs.

The faults begin with the upgrade, and a restore can bring back disks from before it.

Usage: python -m tests.simulation.network_upgrade_campaign --first-seed 0 --seed-count 2000
"""

import contextlib

from tests.simulation.campaign import run_campaign
from tests.simulation.consensus_campaign import report_seed
from tests.simulation.deployment import Deployment
from tests.simulation.fakes import install_fakes
from tests.simulation.hub_loss_campaign import HubLossInjector, run_with_losses
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.recorded_network import load_networks
from tests.simulation.scheduler import Simulation

RARE_PATHS = (
    "closure of generation 0",
    "hospital restore",
    "hub erasure",
    "hub restore",
    "hub rollback",
    "partial inherited",
    "recovered CheckpointEntry",
    "result returned by its hospitals",
    "run resumed",
)


@contextlib.contextmanager
def start_upgrade(simulation, network):
    """Start this release on the last disks of network, and yield the deployment and its users."""
    with (
        install_fakes(simulation),
        contextlib.closing(Deployment(simulation, network.get_shape())) as deployment,
    ):
        workload = NetworkWorkload(deployment)
        network.inform_users(workload)
        network.inform_checker(deployment.checker)
        for name in deployment.groups:
            deployment.install_disks(name, network.last_backups[name].build_backup())
            deployment.checker.ledgers.observe_epoch(name)
        deployment.checker.is_hub_healthy = False
        deployment.start()
        yield deployment, workload


def run_seed(seed):
    """Run one simulation, and return its path counts."""
    simulation = Simulation(seed)
    network = simulation.random.choice(load_networks())
    with report_seed(seed), start_upgrade(simulation, network) as (deployment, workload):
        faults = HubLossInjector(deployment, workload)
        for name, backup in network.early_backups.items():
            faults.add_backup(name, backup.build_backup())
        run_with_losses(deployment, workload, faults)
    return simulation.path_counts


if __name__ == "__main__":
    run_campaign(__doc__, run_seed, RARE_PATHS)
