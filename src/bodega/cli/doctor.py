"""`bodega doctor`: checks a member's machine before it trains."""

import asyncio
import contextlib
import shutil
import sys
from collections.abc import AsyncIterator, Awaitable
from pathlib import Path
from typing import Literal

import click
import msgspec

from bodega.cli.member_options import credentials_option, state_directory_option
from bodega.cli.options import json_option
from bodega.cli.recipes import base_model_option, require_huggingface_extra
from bodega.client.connection.checks import CheckFailedError, CheckSkippedError, ConnectionChecks
from bodega.client.connection.saved_topology import add_saved_addresses
from bodega.client.models.disk_space import count_required_bytes
from bodega.client.opening import load_credentials
from bodega.client.state_directory import get_default_state_directory, open_unlinked_file
from bodega.protocol.config import Credentials
from bodega.protocol.errors import AccessDeniedError, BodegaError, InputError
from bodega.protocol.model.model_metadata import RECIPE_KEY
from bodega.transport.certificates import check_identity
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

_NETWORK_CHECK_TIMEOUT_SECONDS = 90.0
_MIN_FREE_BYTES = 16 * 2**20  # Besides the model. The tag cache grows with the corpus, which is unknown here.
_CREDENTIALS_REMEDY = "Check this machine's date, and then ask the operator for new credentials."
_OPERATOR_REMEDY = "Try again later, and ask the operator what `bodega status` reports."


class _CheckResult(msgspec.Struct):
    name: str
    status: Literal["ok", "failed", "skipped"]
    detail: str
    remedy: str | None = None


@click.command(name="doctor")
@credentials_option
@base_model_option
@state_directory_option
@json_option
def check_member(
    credentials: Path, base_model_path: Path | None, state_directory: Path | None, as_json: bool
) -> None:
    """Check the credentials, proxy, connection, clock, key quota, link speed, exclusions, model and disk.

    Each failure comes with its remedy, and makes the exit code 1. Nothing is tagged or claimed.
    """
    member = load_credentials(credentials)
    state_root = state_directory or get_default_state_directory(member)
    member = add_saved_addresses(member, state_root)

    async def collect_results() -> list[_CheckResult]:
        results = []
        async for result in _iter_results(member, base_model_path, state_root):
            results.append(result)
            if not as_json:
                remedy = f"\n{'':21}Remedy: {result.remedy}" if result.remedy else ""
                click.echo(f"{result.status:8}{result.name:13}{result.detail}{remedy}")
        return results

    results = asyncio.run(collect_results())
    has_passed = all(result.status != "failed" for result in results)
    if as_json:
        click.echo(msgspec.json.encode({"passed": has_passed, "checks": results}))
    sys.exit(0 if has_passed else 1)


async def _iter_results(
    credentials: Credentials, base_model_path: Path | None, state_directory: Path
) -> AsyncIterator[_CheckResult]:
    try:
        runtime = create_runtime(bind_to_run(credentials))
        check_identity(credentials.tls)
    except InputError as error:
        yield _CheckResult("credentials", "failed", str(error), _CREDENTIALS_REMEDY)
        return
    yield _CheckResult("credentials", "ok", f"of member {credentials.name!r}")
    router = MemberRouter(runtime, credentials.topology)
    checks = ConnectionChecks(credentials, router)
    try:
        for name, check in {
            "proxy": checks.check_proxy,
            "connection": checks.check_connection,
            "clock": checks.check_clock,
            "key quota": checks.check_key_quota,
            "link speed": checks.check_link_speed,
            "exclusions": checks.check_exclusions,
        }.items():
            yield await _run_check(name, asyncio.wait_for(check(), _NETWORK_CHECK_TIMEOUT_SECONDS))
        yield await _run_check("model", _check_model_version(checks))
        yield await _run_check("state", _check_state_directory(state_directory, checks))
    finally:
        await router.close()
    if base_model_path or RECIPE_KEY in credentials.manifest.model_metadata:
        yield await _run_check("recipe", _check_recipe(credentials, base_model_path))


async def _run_check(name: str, check: Awaitable[str]) -> _CheckResult:
    try:
        return _CheckResult(name, "ok", await check)
    except CheckSkippedError as error:
        return _CheckResult(name, "skipped", str(error))
    except CheckFailedError as error:
        return _CheckResult(name, "failed", str(error), error.remedy)
    except AccessDeniedError as error:
        return _CheckResult(name, "failed", str(error), "Ask the operator for new credentials.")
    except (BodegaError, OSError) as error:
        return _CheckResult(name, "failed", str(error) or "timeout", _OPERATOR_REMEDY)


async def _check_model_version(checks: ConnectionChecks) -> str:
    if (model := await checks.fetch_model_version()) is None:
        raise CheckFailedError("no version is published", "Ask the operator to start an aggregator.")
    return f"version {model.version} has {sum(part.byte_count for part in model.slices):,} bytes"


async def _check_state_directory(directory: Path, checks: ConnectionChecks) -> str:
    required_bytes = _MIN_FREE_BYTES
    with contextlib.suppress(CheckSkippedError, BodegaError, OSError):  # The check of the model reports it.
        if model := await checks.fetch_model_version():
            required_bytes += count_required_bytes(model, directory)
    remedy = (
        "Give this command and `bodega train` a --state-directory on a writable volume with enough space."
    )
    try:
        with open_unlinked_file(directory) as file:
            file.write(bytes(4096))
        free_bytes = shutil.disk_usage(directory).free
    except OSError as error:
        raise CheckFailedError(f"cannot write to {directory}: {error.strerror}", remedy) from error
    if free_bytes < required_bytes:
        raise CheckFailedError(
            f"{directory} has {free_bytes:,} free bytes, and needs {required_bytes:,}", remedy
        )
    return f"{directory} is writable, and has {free_bytes:,} free bytes"


async def _check_recipe(credentials: Credentials, base_model_path: Path | None) -> str:
    remedy = "Install the huggingface extra."
    try:
        with require_huggingface_extra():
            from bodega.integrations.recipes import load_recipe
            from bodega.integrations.recipes.trainer import choose_device

        remedy = (
            "Let this machine reach the Hub, or give --base-model an unchanged copy of the recipe's model."
        )
        section = load_recipe(credentials, base_model=base_model_path).recipe.model
    except InputError as error:
        raise CheckFailedError(str(error), remedy) from error
    return f"{section.name} and its tokenizer match the run's; `bodega train` will use {choose_device()}"
