"""Options of the deployment tests."""


def pytest_addoption(parser):
    parser.addoption(
        "--install-releases",
        action="store_true",
        help="install two releases with pip, and upgrade from one to the other under load",
    )
