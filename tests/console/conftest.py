"""Consoles as real processes, and headless Chromium.

With RIVERBEND_SCREENSHOTS=DIR, the tests save a screenshot of every page that they check.
"""

import contextlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

_CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@pytest.fixture
def start_console():
    """Return a function that serves a profile's console, and returns its URL."""

    def start(profile):
        command = [sys.executable, "-m", "riverbend", "console", "--no-browser"]
        process = stack.enter_context(
            subprocess.Popen([*command, "--profile", profile], stdout=subprocess.PIPE, text=True)
        )
        stack.callback(process.terminate)
        return process.stdout.readline().strip()

    with contextlib.ExitStack() as stack:
        yield start


@pytest.fixture
def open_console(start_console):
    """Return a function that opens a profile's console. No page may break its security policy."""
    names = ("chromium", "chromium-browser", "google-chrome")
    executable = next(filter(None, map(shutil.which, names)), None)
    if executable is None:
        pytest.skip("Chromium is not on PATH")
    expect.set_options(timeout=30_000)
    problems = []

    def open_page(profile):
        url = start_console(profile)
        page = browser.new_page(viewport={"width": 1240, "height": 800}, base_url=url)
        page.on("pageerror", lambda error: problems.append(error))
        page.on("dialog", lambda dialog: problems.append(dialog.message))
        page.on("request", lambda request: request.url.startswith(url) or problems.append(request))
        page.on("console", lambda item: "Security" in item.text and problems.append(item.text))
        page.goto(url)
        return page

    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable, args=_CHROMIUM_ARGUMENTS)
        yield open_page
        browser.close()
    assert problems == []


@pytest.fixture
def check_page():
    """Return a function that waits for texts on a page, which must fit the window's width."""

    def check(page, name, *texts):
        for text in texts:
            expect(page.locator("body")).to_contain_text(text, use_inner_text=True)
        page.wait_for_load_state()
        if directory := os.environ.get("RIVERBEND_SCREENSHOTS"):
            page.screenshot(path=Path(directory, f"{name}.png"), full_page=True)
        width = page.evaluate("() => document.documentElement.scrollWidth")
        assert width <= page.viewport_size["width"]

    return check
