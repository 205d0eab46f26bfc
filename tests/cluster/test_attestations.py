"""Attestations through the command line and the Python API, on real processes."""

import json

import bodega
from bodega.client.opening import load_credentials
from tests.cluster.backups import Member, back_up_cluster, create_texts, export_keys
from tests.cluster.commands import run_command
from tests.cluster.test_exclusions import start_cluster  # noqa: F401


def run_json_command(*arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)


def test_statements_verify_offline_and_follow_a_restore(tmp_path, start_cluster):  # noqa: F811
    first_path, restored_path, backup_path = (tmp_path / name for name in ("first", "restored", "backup"))
    path, mapping_path, data_path = (tmp_path / name for name in ("out.json", "map.jsonl", "data.jsonl"))
    model_path, old_model_path = tmp_path / "new.safetensors", tmp_path / "old.safetensors"
    run_command("init", first_path, "--nodes", 1, "--shards", 2)
    cluster = start_cluster(first_path)
    member = Member(cluster, tmp_path, "publisher", create_texts(0, 10))
    member.train_records()
    keys = export_keys(cluster, tmp_path)
    back_up_cluster(cluster, backup_path)
    run_command("model", "export", first_path, "--output", old_model_path)
    member.append_texts(create_texts(10, 20))
    member.train_records()
    run_command("model", "export", first_path, "--output", model_path)

    texts = [*create_texts(0, 30), "record 0"]
    data_path.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    state_directory, credentials = tmp_path / "state", ("--credentials", member.credentials_path)
    attest = ("attest", *credentials, tmp_path / "data*", "--state-directory", state_directory, "--output")
    for outputs in [data_path], [member.credentials_path], [path, "--mapping", data_path]:
        assert "is no earlier" in run_command(*attest, *outputs, expected_exit_code=2).stderr
    run_command(*attest, path, "--mapping", mapping_path)  # Later commands replace both files.
    assert "permit" in run_json_command(*attest, path, "--version", 0, expected_exit_code=1)["error"]
    permit = run_command("attestation", "permit", first_path, "--version", 0).stdout.strip()
    last_change = run_json_command("operator", "log", first_path)[-1]
    assert (last_change["action"], last_change["details"]) == ("PermitAttestation", "version=0")
    initial_summary = run_json_command(*attest, path, "--version", 0, "--permit", permit)
    assert initial_summary["absent_tag_count"] == 30
    summary = run_json_command(*attest, path, "--mapping", mapping_path)
    assert (summary["contained_tag_count"], summary["absent_tag_count"]) == (20, 10)
    assert summary["initial_digest"] == initial_summary["digest"] != summary["digest"]
    rows = list(map(json.loads, mapping_path.read_text().splitlines()))
    assert [row["line"] for row in rows if row["state"] == "contained"] == [*range(1, 21), 31]
    run_command("down", first_path)

    verify = ("attestation", "verify", path, "--authority")
    fingerprint, tag = summary["authority_fingerprint"], rows[25]["tag"]
    report = run_json_command(*verify, fingerprint, "--model", model_path, "--tag", tag)
    assert report == {**summary, "tags": {tag: "absent"}}
    authority_path = tmp_path / "authority.pem"
    authority_path.write_text(load_credentials(member.credentials_path).tls.ca_certificate)
    output = run_command(*verify, authority_path).stdout
    assert "20 tags contained" in output
    assert f"began with the weights of digest {initial_summary['digest']}" in output
    run_command(*verify, fingerprint, "--model", old_model_path, expected_exit_code=1)
    run_command(*verify, "0" * 64, expected_exit_code=1)
    run_command(*verify, "abc", expected_exit_code=2)

    run_command("restore", backup_path, restored_path, *keys, "--shards", 3, "--previous-run", first_path)
    start_cluster(restored_path)
    member.refresh_credentials()
    rows = run_json_command("lookup", *credentials, "--attestation", path, "record 15", "record 25", "other")
    assert [row["state"] for row in rows] == ["contained", "absent", "unlisted"]
    (row,) = run_json_command("lookup", *credentials, "--attestation", path, "\ufeffrecord 25")
    assert row["state"] == "absent"  # The statement lists only the reading without the byte-order mark.
    bodega.attest_records(member.credentials_path, bodega.Texts(texts), path, state_directory=state_directory)
    restored_summary = bodega.verify_attestation(path, fingerprint, model=old_model_path).get_summary()
    assert restored_summary["contained_tag_count"] == 10
    assert restored_summary["initial_digest"] == initial_summary["digest"]
    assert restored_summary["run_id"] != summary["run_id"]
