"""Streamed responses through the default line readers of `requests` and `httpx`."""

import json
import signal
import socket
import sys
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import httpx
import pytest

from cluster import FIRST_CLIENT_PORT, Cluster, create_session, run_cluster

# Shorter than the heartbeat interval, so that no later output can push a line through a client's buffer.
READ_TIMEOUT_S = 8
LINE_SEPARATORS = [chr(code) for code in range(sys.maxunicode + 1) if len(f"a{chr(code)}b".splitlines()) > 1]
TEXTS = ["", "café", "\0\ufeff", "\r\n\r\nevent: closed", "0\r\n\r\n", "é🚚\u2028" * 20_000]
TEXTS += [f"a{separator}b\\{separator}" for separator in LINE_SEPARATORS]

LineReader = Callable[[str, dict[str, str]], AbstractContextManager[Iterator[str]]]


@contextmanager
def read_requests_text(url: str, headers: dict[str, str]) -> Iterator[Iterator[str]]:
    with create_session().get(url, headers=headers, stream=True, timeout=READ_TIMEOUT_S) as response:
        yield map(str, response.iter_lines(decode_unicode=True))


@contextmanager
def read_requests_bytes(url: str, headers: dict[str, str]) -> Iterator[Iterator[str]]:
    with create_session().get(url, headers=headers, stream=True, timeout=READ_TIMEOUT_S) as response:
        yield map(bytes.decode, response.iter_lines())


@contextmanager
def read_httpx_text(url: str, headers: dict[str, str]) -> Iterator[Iterator[str]]:
    with httpx.stream("GET", url, headers=headers, timeout=READ_TIMEOUT_S, trust_env=False) as response:
        yield response.iter_lines()


with_each_reader = pytest.mark.parametrize("read_lines", [read_requests_text, read_requests_bytes, read_httpx_text])


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(Cluster(tmp_path, 1), "feed_app") as cluster:
        yield cluster


def post_text(cluster: Cluster, text: str) -> None:
    create_session().post(f"{cluster.urls[0]}/v1/call/postText", json={"text": text}).raise_for_status()


@with_each_reader
def test_event_stream_delivers_each_text_at_once_and_ends_cleanly(cluster: Cluster, read_lines: LineReader) -> None:
    with read_lines(f"{cluster.urls[0]}/v1/events?room=feed", {}) as lines:
        cursor = next(line for line in lines if line.startswith("id: ")).removeprefix("id: ")
        for text in TEXTS:
            post_text(cluster, text)
            assert read_event_text(lines) == text
    with read_lines(f"{cluster.urls[0]}/v1/events?room=feed&after={cursor}", {}) as lines:
        assert [read_event_text(lines) for _ in TEXTS] == TEXTS
        cluster.processes[0].send_signal(signal.SIGTERM)
        assert "event: unavailable" in list(lines)


def read_event_text(lines: Iterator[str]) -> object:
    return json.loads(next(line for line in lines if '"posted"' in line).removeprefix("data: "))["data"]


@with_each_reader
def test_live_query_delivers_each_text_at_once_and_ends_cleanly(cluster: Cluster, read_lines: LineReader) -> None:
    with read_lines(f"{cluster.urls[0]}/v1/watch/getLastText", {}) as lines:
        results = (json.loads(line.removeprefix("data: "))["result"] for line in lines if '"result"' in line)
        assert next(results) is None
        for text in TEXTS:
            post_text(cluster, text)
            assert next(results) == text
        cluster.processes[0].send_signal(signal.SIGTERM)
        assert "event: unavailable" in list(lines)


@with_each_reader
def test_followed_log_delivers_each_text_at_once(cluster: Cluster, read_lines: LineReader) -> None:
    with read_lines(f"{cluster.urls[0]}/v1/log?follow=true", cluster.create_headers("admin")) as lines:
        records = (record for record in map(json.loads, lines) if record["procedure"] == "postText")
        for text in TEXTS:
            post_text(cluster, text)
            assert next(records)["events"][0]["data"] == text


def test_commands_print_one_line_for_each_row_and_record(cluster: Cluster) -> None:
    for text in TEXTS:
        post_text(cluster, text)
    assert [json.loads(line)["text"] for line in cluster.run_command("export", "posts").splitlines()] == TEXTS
    records = map(json.loads, cluster.run_command("log").splitlines())
    assert [record["events"][0]["data"] for record in records if record["procedure"] == "postText"] == TEXTS


def test_http_1_0_gets_an_unchunked_event_stream(cluster: Cluster) -> None:
    with socket.create_connection((cluster.host, FIRST_CLIENT_PORT), READ_TIMEOUT_S) as connection:
        connection.sendall(b"GET /v1/events?room=feed HTTP/1.0\r\n\r\n")
        reader = connection.makefile("rb")
        assert b"chunked" not in b"".join(iter(reader.readline, b"\r\n"))
        assert reader.readline().startswith(b"retry: ")


def test_only_a_query_that_ran_has_a_seq(cluster: Cluster) -> None:
    for name, arguments, headers, expected in [
        ("readAsStaff", {}, {}, (401, False)),
        ("readAsStaff", {}, cluster.create_headers("guest"), (403, False)),
        ("readAsStaff", {"extra": 1}, cluster.create_headers("staff"), (400, False)),
        ("missing", {}, {}, (404, False)),
        ("readAsStaff", {}, cluster.create_headers("staff"), (200, True)),
        ("throwError", {}, {}, (422, True)),
    ]:
        response = create_session().post(f"{cluster.urls[0]}/v1/call/{name}", json=arguments, headers=headers)
        assert (response.status_code, "seq" in response.json()) == expected, response.text
        assert ("cursor" in response.json()) == ("seq" in response.json())
