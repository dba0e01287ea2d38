"""The release archive, and the commands of the rendered Helm chart as local processes."""

import json
import os
import re
import shutil
import subprocess
import tarfile
import threading
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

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


def render_upgrade(directory: Path, resources: dict[str, Any], *flags: str) -> subprocess.CompletedProcess[str]:
    """Renders an upgrade against a mock API server that holds `resources`, by `KIND/NAME`."""
    documents: dict[str, Any] = {
        "/version": {"major": "1", "minor": "34", "gitVersion": "v1.34.0"},
        "/api": {"versions": ["v1"]},
        "/apis": {"groups": []},
    }
    kinds = {"v1": ["Pod", "Service"], "apps/v1": ["Deployment", "StatefulSet"], "policy/v1": ["PodDisruptionBudget"]}
    for version, names in kinds.items():
        group, path = version.rpartition("/")[0], "/api/v1" if version == "v1" else f"/apis/{version}"
        if group:
            documents["/apis"]["groups"].append(
                {"name": group, "versions": [{"groupVersion": version, "version": "v1"}]}
            )
        listing = [{"name": f"{name.lower()}s", "kind": name, "namespaced": True} for name in names]
        documents[path] = {"kind": "APIResourceList", "groupVersion": version, "resources": listing}
        for item in (item for item in resources.values() if item["kind"] in names):
            documents[f"{path}/namespaces/shop/{item['kind'].lower()}s/{item['metadata']['name']}"] = item

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            document = documents.get(urlsplit(self.path).path)
            self.send_response(200 if document else 404)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(document or {}).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        cluster = {"name": "mock", "cluster": {"server": f"http://127.0.0.1:{server.server_port}"}}
        context = {"name": "mock", "context": {"cluster": "mock"}}
        config = directory / "kubeconfig"
        config.write_text(json.dumps({"clusters": [cluster], "contexts": [context], "current-context": "mock"}))
        flags += ("--namespace=shop", "--is-upgrade", "--dry-run=server", "--disable-openapi-validation")
        command: list[str | Path] = ["helm", "template", "db", CHART, f"--kubeconfig={config}", *flags]
        environment = os.environ | {"KUBECACHEDIR": str(directory / "cache")}
        try:
            return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        finally:
            server.shutdown()


def create_release(pod_states: str) -> dict[str, Any]:
    """Each letter is a node's pod: `r`eady, `u`nready, `p`ending without a status, `t`erminating or `m`issing."""
    resources = render_chart(f"--set=nodes.count={len(pod_states)}")
    for index, state in enumerate(pod_states):
        pod: dict[str, Any] = {"apiVersion": "v1", "kind": "Pod", "metadata": {"name": f"db-{index}"}}
        if state != "p":
            readiness = {"type": "Ready", "status": str(state != "u")}
            pod["status"] = {"conditions": [readiness, {"type": "PodScheduled", "status": "True"}]}
        if state == "t":
            pod["metadata"]["deletionTimestamp"] = "2027-01-01T00:00:00Z"
        if state != "m":
            resources[f"Pod/db-{index}"] = pod
    return resources


@needs_helm
@pytest.mark.parametrize(
    ("pod_states", "unready_names"),
    [("uurrr", "db-0, db-1"), ("urr", "db-0"), ("rpr", "db-1"), ("rtr", "db-1"), ("mrr", "db-0"), ("rurru", "db-1")],
)
def test_an_update_of_the_chart_deletes_no_node_while_another_is_unready(
    tmp_path: Path, pod_states: str, unready_names: str
) -> None:
    resources, count_flag = create_release(pod_states), f"--set=nodes.count={len(pod_states)}"
    result = render_upgrade(tmp_path, resources, count_flag, "--set=image.tag=next")
    assert result.returncode != 0
    assert f"not ready: {unready_names}." in result.stderr
    # The chart of 0.4.0 stored no checksum.
    del resources["StatefulSet/db"]["metadata"]["annotations"]
    assert f"not ready: {unready_names}." in render_upgrade(tmp_path, resources, count_flag).stderr


@needs_helm
@pytest.mark.parametrize(
    ("pod_states", "values"),
    [
        ("rrrrr", "image.tag=next"),
        ("rrrru", "image.tag=repaired"),
        ("uuuuu", "image.tag=repaired"),
        ("uurrr", "gateways.count=9"),
        ("uurrr", "image.tag=next,nodes.updateWhileUnready=true"),
        ("rrr", "nodes.count=5"),
        ("rrrur", "nodes.count=3"),
    ],
)
def test_an_update_of_the_chart_proceeds_if_it_is_safe_or_forced(tmp_path: Path, pod_states: str, values: str) -> None:
    result = render_upgrade(tmp_path, create_release(pod_states), f"--set={values}")
    assert result.returncode == 0, result.stderr


@needs_helm
@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="known issue: a running update ignores unready nodes")
def test_a_running_update_of_the_chart_waits_for_a_node_that_fails_meanwhile() -> None:
    """With the policy `Parallel`, the controller deletes a pod although pods with lower indexes are not ready."""
    spec = render_chart("--is-upgrade")["StatefulSet/db"]["spec"]
    if spec.get("podManagementPolicy") == "Parallel" and spec.get("updateStrategy", {}).get("type") != "OnDelete":
        raise KnownIssueError("the StatefulSet has a parallel rolling update")
