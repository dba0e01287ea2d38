"""The release archive, and the commands of the rendered Helm chart as local processes."""

import json
import os
import re
import shutil
import subprocess
import tarfile
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest
import requests
import yaml

from cluster import BINARY, DIRECTORY, TIMEOUT_S, choose_loopback_host, create_certificates, create_session, wait_until
from known_issues import KnownIssueError
from s3_server import BUCKET, run_s3_server
from test_archive import export_items, wait_for_archive

ROOT = DIRECTORY.parent
CHART = ROOT / "charts/curlew"
needs_helm = pytest.mark.skipif(
    shutil.which("helm") is None,
    reason="Helm is not installed; scripts/install-test-tools installs it if micromamba is available",
)


def render_chart(*flags: str) -> dict[str, Any]:
    """Returns the resources of the release `db`, by `KIND/NAME`."""
    text = subprocess.check_output(["helm", "template", "db", CHART, "--namespace=shop", *flags])
    return {f"{item['kind']}/{item['metadata']['name']}": item for item in yaml.safe_load_all(text) if item}


class Pods:
    """Gives each pod a loopback address and a directory for each volume, in place of a kubelet and a DNS server."""

    def __init__(self, directory: Path, stack: ExitStack) -> None:
        self.directory, self.stack = directory, stack
        names = ["db-0", "db-1", "db-2", "db-gateway", "db-init", "db-backup"]
        self.hosts = {name: choose_loopback_host() for name in names}
        directory.mkdir()
        create_certificates(directory, ",IP:".join(self.hosts.values()))
        secret_file = directory / "secret"
        secret_file.write_bytes(subprocess.check_output([BINARY, "secret"]))
        credential = subprocess.check_output([BINARY, "secret", f"--gateway={secret_file}"])
        tls_files = {"tls.crt": "cert.pem", "tls.key": "key.pem", "ca.crt": "ca.pem"}
        self.secrets = {
            "curlew": {"secret": secret_file.read_bytes(), "gateway-secret": credential},
            "curlew-tls": {key: (directory / name).read_bytes() for key, name in tls_files.items()},
        }
        self.session = create_session(f"{directory}/ca.pem")

    def start_pod(self, name: str, workload: Any) -> subprocess.Popen[bytes]:
        spec = workload["spec"]["template"]["spec"]
        [container], volumes = spec["containers"], {volume["name"]: volume for volume in spec["volumes"]}
        text = json.dumps(container["args"]).replace("0.0.0.0", self.hosts[name])
        text = re.sub(r"(db-\d)\.db-nodes\.shop\.svc\.cluster\.local", lambda match: self.hosts[match[1]], text)
        for mount in container["volumeMounts"]:
            path = self.directory / name / mount["name"]
            path.mkdir(parents=True)
            text = text.replace(f"={mount['mountPath']}/", f"={mount['name']}/")
            secret = volumes.get(mount["name"], {}).get("secret", {})
            for item in secret.get("items", []):
                (path / item["path"]).write_bytes(self.secrets[secret["secretName"]][item["key"]])
                (path / item["path"]).chmod(secret["defaultMode"])
        fields = {"metadata.name": name}
        variables = {
            item["name"]: fields[item["valueFrom"]["fieldRef"]["fieldPath"]] for item in container.get("env", [])
        }
        process = subprocess.Popen([BINARY, *json.loads(text)], env=os.environ | variables, cwd=self.directory / name)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def passes_probe(self, name: str, workload: Any, probe: str) -> bool:
        [container] = workload["spec"]["template"]["spec"]["containers"]
        request = container[probe]["httpGet"]
        [port] = [port["containerPort"] for port in container["ports"] if port["name"] == request["port"]]
        with suppress(requests.RequestException):
            return self.session.get(f"{request['scheme']}://{self.hosts[name]}:{port}{request['path']}", timeout=2).ok
        return False

    def install_release(self, *flags: str) -> dict[str, Any]:
        flags += ("--set=nodes.count=3,ports.client=17400,ports.peer=17500,nodes.extraArgs={--query-threads=2}",)
        resources = render_chart(*flags)
        servers = {f"db-{index}": resources["StatefulSet/db"] for index in range(3)}
        servers["db-gateway"] = resources["Deployment/db-gateway"]
        for name, workload in servers.items():
            self.start_pod(name, workload)
        wait_until(lambda: all(self.passes_probe(*pod, "livenessProbe") for pod in servers.items()), "pods are live")
        assert not any(self.passes_probe(*pod, "readinessProbe") for pod in servers.items())
        assert self.start_pod("db-init", resources["Job/db-init"]).wait(TIMEOUT_S) == 0
        wait_until(lambda: all(self.passes_probe(*pod, "readinessProbe") for pod in servers.items()), "pods are ready")
        return resources

    def run_command(self, *arguments: str | Path) -> str:
        flags = [f"--url=https://{self.hosts['db-0']}:17400", "--secret-file=secret", "--ca-file=ca.pem"]
        return subprocess.check_output([BINARY, *arguments, *flags], cwd=self.directory, text=True, timeout=TIMEOUT_S)


@needs_helm
def test_the_chart_can_reach_init_and_keeps_a_majority() -> None:
    for values in ("nodes.count=5", "tls.enabled=false,gateways.count=0,zoneFromPodLabel=true,backup.target=s3://a/b"):
        subprocess.run(["helm", "lint", "--strict", CHART, f"--set={values}"], check=True)
    resources = render_chart()
    nodes, peers = resources["StatefulSet/db"]["spec"], resources["Service/db-nodes"]["spec"]
    labels, budget = nodes["template"]["metadata"]["labels"], resources["PodDisruptionBudget/db-nodes"]["spec"]
    assert (nodes["podManagementPolicy"], nodes["serviceName"]) == ("Parallel", "db-nodes")
    assert (peers["publishNotReadyAddresses"], peers["selector"]) == (True, labels)
    assert budget == {"maxUnavailable": 1, "selector": {"matchLabels": labels}}
    [spread] = nodes["template"]["spec"]["topologySpreadConstraints"]
    assert (spread["topologyKey"], spread["labelSelector"]["matchLabels"]) == ("topology.kubernetes.io/zone", labels)
    gateway = resources["Deployment/db-gateway"]["spec"]["template"]
    assert resources["Service/db"]["spec"]["selector"] == gateway["metadata"]["labels"]
    assert render_chart("--set=gateways.count=0")["Service/db"]["spec"]["selector"] == labels
    assert "Job/db-init" not in render_chart("--is-upgrade")


@needs_helm
def test_the_rendered_commands_serve_back_up_and_restore_a_cluster(tmp_path: Path) -> None:
    target = f"s3://{BUCKET}/chart"
    with run_s3_server(tmp_path):
        with ExitStack() as stack:
            pods = Pods(tmp_path / "first", stack)
            resources = pods.install_release(f"--set=backup.target={target}")
            # Kubernetes may run a Job twice.
            shutil.rmtree(pods.directory / "db-init")
            assert pods.start_pod("db-init", resources["Job/db-init"]).wait(TIMEOUT_S) == 0
            pods.start_pod("db-backup", resources["Deployment/db-backup"])
            pods.run_command("deploy", DIRECTORY / "archive_app")
            pods.run_command("call", "putItem", '{"id": 1, "text": "kept"}')
            response = pods.session.post(f"https://{pods.hosts['db-gateway']}:17400/v1/call/deleteItems")
            assert "requires a token" in response.text
            wait_for_archive(target, json.loads(pods.run_command("log", "--table=items"))["seq"])
        assert export_items(target) == {1: "kept"}
        with ExitStack() as stack:
            pods = Pods(tmp_path / "second", stack)
            pods.install_release(f"--set=restore.target={target}")
            assert json.loads(pods.run_command("export", "items")) == {"id": 1, "text": "kept"}


def assert_demo_runs(binary: Path, directory: Path) -> None:
    environment = {"HOME": str(directory), "TMPDIR": str(directory), "XDG_RUNTIME_DIR": str(directory)}
    with subprocess.Popen([binary, "demo"], cwd=directory, env=environment, stdout=subprocess.PIPE, text=True) as demo:
        try:
            assert demo.stdout is not None
            assert "<script" in create_session().get(demo.stdout.readline().strip(), timeout=TIMEOUT_S).text
            command: list[str | Path] = [binary, "log", "--table=jobs"]
            wait_until(lambda: b'"acceptJob"' in subprocess.check_output(command, env=environment), "a job is accepted")
        finally:
            demo.terminate()


def test_the_unpacked_release_runs_the_demo_and_has_the_clients(tmp_path: Path) -> None:
    environment = os.environ | {"CURLEW_BINARY": str(BINARY)}
    archive = Path(
        subprocess.check_output(["nice", ROOT / "scripts/build-release", tmp_path], env=environment, text=True).strip()
    )
    subprocess.run(["sha256sum", "--check", f"{archive.name}.sha256"], cwd=tmp_path, check=True)
    subprocess.run(["tar", "--extract", "--file", archive], cwd=tmp_path, check=True)
    contents = tmp_path / archive.name.removesuffix(".tar.gz")
    [npm_package], [_wheel] = contents.glob("clients/*.tgz"), contents.glob("clients/*.whl")
    with tarfile.open(npm_package) as package:
        assert "package/dist/index.js" in package.getnames()
    assert_demo_runs(contents / "bin/curlew", tmp_path)


@pytest.mark.git_install
def test_the_binary_that_cargo_installs_from_a_git_url_runs_the_demo(tmp_path: Path) -> None:
    flags = ["--locked", "--debug", f"--git={ROOT.as_uri()}", f"--root={tmp_path}", f"--target-dir={tmp_path}/target"]
    try:
        subprocess.run(["cargo", "install", *flags, "curlew"], cwd=tmp_path, check=True)
    finally:
        shutil.rmtree(tmp_path / "target", ignore_errors=True)
    assert_demo_runs(tmp_path / "bin/curlew", tmp_path)


@needs_helm
@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="known issue: an update ignores unready nodes")
def test_an_update_of_the_chart_deletes_no_node_while_another_is_unready() -> None:
    """With the policy `Parallel`, the controller deletes a pod although pods with lower indexes are not ready."""
    resources = render_chart("--is-upgrade")
    spec = resources["StatefulSet/db"]["spec"]
    hooks = [item["metadata"].get("annotations", {}).get("helm.sh/hook", "") for item in resources.values()]
    if not (
        spec.get("podManagementPolicy") != "Parallel"
        or spec.get("updateStrategy", {}).get("type") == "OnDelete"
        or any("pre-upgrade" in hook for hook in hooks)
    ):
        raise KnownIssueError("the StatefulSet has a parallel rolling update, and no pre-upgrade hook")
