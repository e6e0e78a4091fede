def test_import_keeps_the_schema_of_a_dataset_that_the_hub_does_not_list(
    cli, create_cluster, tmp_path
):
    cluster = create_cluster(hospital_count=1)
    (tmp_path / "schema.toml").write_text(
        'table = "visits"\nprivacy_unit = "person"\n[columns]\nperson = { type = "identifier" }'
    )
    (tmp_path / "rows.csv").write_text("person\n1\n")
    operator, admin = map(cluster.get_profile_path, ("hospital-01-operator", "admin"))
    command = ("dataset", "import", tmp_path / "rows.csv", "--profile", operator)
    cli.run("hospital", "remove", "hospital-01", "--profile", admin)
    report = cli.read_json(*command, "--schema", tmp_path / "schema.toml")
    assert cli.read_json(*command) == report | {"notes": []}
    assert cli.read_json(*command, "--dataset", "hospital-01/visits") == report | {"notes": []}
    assert "schema of hospital-01/visits changed" in report["notes"][0]
