import asyncio
import json
import subprocess
import sys

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from riverbend.deploy.addresses import choose_addresses
from riverbend.system.monitoring import Metric, Sample, start_monitoring


def run_python(code):
    return subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True)


def test_endpoints_report_current_metrics_and_problems():
    problems = []
    metrics = [
        Metric("budget", "Remaining budget.", "gauge", [Sample(9.5, {"dataset": 'a/"b"\n'})]),
        Metric("runs", "Runs admitted.", "counter", [Sample(3)]),
    ]

    async def check_endpoints(address):
        stop_monitoring = await start_monitoring(
            address, lambda: metrics, lambda: problems, lambda: ["low"]
        )
        async with aiohttp.ClientSession(f"http://{address}") as session:
            text = await (await session.get("/metrics")).text()
            samples = {
                sample.name: sample
                for family in text_string_to_metric_families(text)
                for sample in family.samples
            }
            assert samples["riverbend_budget"].value == 9.5
            assert samples["riverbend_budget"].labels == {"dataset": 'a/"b"\n'}
            assert samples["riverbend_runs_total"].value == 3
            assert (await session.get("/health")).status == 200
            problems.append("no leader")
            response = await session.get("/health")
            assert response.status == 503
            assert await response.json() == {
                "healthy": False,
                "problems": ["no leader"],
                "warnings": ["low"],
            }
        await stop_monitoring()

    asyncio.run(check_endpoints(choose_addresses(1)[0]))


def test_disabled_monitoring_imports_no_http_library():
    result = run_python(
        "import asyncio, sys\n"
        "from riverbend.system.monitoring import start_monitoring\n"
        "asyncio.run(start_monitoring('', list, list))\n"
        "print({'aiohttp', 'prometheus_client'} & set(sys.modules))"
    )
    assert result.stdout.strip() == "set()"


def test_each_log_record_is_one_json_line_with_its_extra_fields():
    result = run_python(
        "import logging, pathlib\n"
        "from riverbend.system.logs import configure_logging\n"
        "configure_logging('hub-1')\n"
        "logging.info('two\\nlines', extra={'term': 4, 'path': pathlib.Path('/data')})\n"
        "logging.error('failed', exc_info=ValueError('cause'))"
    )
    first, second = map(json.loads, result.stderr.splitlines())
    assert (first["node"], first["message"]) == ("hub-1", "two\nlines")
    assert (first["term"], first["path"]) == (4, "/data")
    assert "ValueError: cause" in second["exception"]
