"""A Zephyr client over HTTP/JSON. It needs Python 3.10 and only the standard library."""

from __future__ import annotations

import base64
import http.client
import json
import random
import ssl
import time
import uuid
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

Message = dict[str, Any]

_SERVICE_PATH = "/zephyr.v1.MetadataService/"
_RETRYABLE_CODES = frozenset({"unavailable", "deadline_exceeded", "resource_exhausted"})
_RETRYABLE_STATUSES = frozenset({429, 502, 503, 504})
_ATTEMPT_TIMEOUT_SECONDS = 3.0
_MIN_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 1.0


class ZephyrError(Exception):
    """A failed call. With `code` "unavailable", a write may or may not have been applied."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


@dataclass(frozen=True)
class Object:
    """The metadata of one version of a key. `modified_at` is in RFC 3339 format."""

    key: str
    version: int
    size: int
    checksum: bytes
    location: bytes
    modified_at: str
    user_metadata: dict[str, str]


class Client:
    """One connection to the HTTP port of a cache. It is not thread-safe.

    `certificate_directory` holds ca.crt, client.crt and client.key; None means plaintext.
    A call is retried for about `timeout_seconds`. Keep that below 30, the time for which the
    service recognizes a repeated write.

    Only the cluster with `cluster_id` serves the calls. None means the cluster that answers first.
    """

    def __init__(
        self,
        endpoint: str = "127.0.0.1:7400",
        certificate_directory: Path | None = None,
        timeout_seconds: float = 10.0,
        cluster_id: str | None = None,
    ) -> None:
        self._cluster_id = cluster_id
        self._timeout_seconds = timeout_seconds
        self._connection = _create_connection(endpoint, certificate_directory)

    def close(self) -> None:
        """Close the connection."""
        self._connection.close()

    def get_object(self, bucket: str, key: str) -> Object | None:
        """Return the current object of `key`, or None if there is none."""
        try:
            return _decode_object(self._call_method("Get", {"bucket": bucket, "key": key})["object"])
        except ZephyrError as error:
            if error.code == "not_found":
                return None
            raise

    def put_object(
        self,
        bucket: str,
        key: str,
        *,
        size: int = 0,
        checksum: bytes = b"",
        location: bytes = b"",
        user_metadata: Mapping[str, str] | None = None,
        if_version: int | None = None,
        if_absent: bool = False,
    ) -> Object:
        """Create or replace `key`. An unmet condition raises code "failed_precondition"."""
        request = _create_write_request(bucket, key, if_version) | {
            "size": str(size),
            "checksum": base64.b64encode(checksum).decode(),
            "location": base64.b64encode(location).decode(),
            "userMetadata": dict(user_metadata or {}),
            "ifAbsent": if_absent,
        }
        return _decode_object(self._call_method("Put", request)["object"])

    def delete_object(self, bucket: str, key: str, *, if_version: int | None = None) -> None:
        """Delete `key`. Without `if_version`, a missing key is a success."""
        self._call_method("Delete", _create_write_request(bucket, key, if_version))

    def list_objects(self, bucket: str, prefix: str = "") -> Iterator[Object]:
        """Yield the objects whose keys start with `prefix`, in UTF-8 byte order."""
        request = {"bucket": bucket, "prefix": prefix}
        while True:
            page = self._call_method("List", request)
            yield from map(_decode_object, page.get("objects", []))
            # A page before the last may be empty, so only the token marks the end.
            if not page.get("nextPageToken"):
                return
            request["pageToken"] = page["nextPageToken"]

    def _call_method(self, method: str, request: Message) -> Message:
        deadline = time.monotonic() + self._timeout_seconds
        backoff_seconds = _MIN_BACKOFF_SECONDS
        while True:
            try:
                return self._send_request(method, request)
            except ZephyrError as error:
                if error.code not in _RETRYABLE_CODES:
                    raise
                if time.monotonic() + backoff_seconds > deadline:
                    # Even if the last attempt was shed, an earlier one may have been applied.
                    raise ZephyrError("unavailable", f"{method} timed out after {error}") from error
            time.sleep(random.uniform(backoff_seconds / 2, backoff_seconds))
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)

    def _send_request(self, method: str, request: Message) -> Message:
        headers = {"Content-Type": "application/json", "Zephyr-Cluster-Id": self._get_cluster_id()}
        response, body = self._exchange_messages("POST", _SERVICE_PATH + method, json.dumps(request), headers)
        if not response.getheader("Content-Type", "").startswith("application/json"):
            raise _create_status_error(response.status, body)
        message: Message = json.loads(body)
        if response.status != http.HTTPStatus.OK:
            raise ZephyrError(message.get("code", "unknown"), message.get("message", ""))
        return message

    def _get_cluster_id(self) -> str:
        if self._cluster_id is None:
            response, body = self._exchange_messages("GET", "/discovery", None, {})
            if response.status != http.HTTPStatus.OK:
                raise _create_status_error(response.status, body)
            self._cluster_id = str(json.loads(body)["cluster_id"])
        return self._cluster_id

    def _exchange_messages(
        self, http_method: str, path: str, body: str | None, headers: Mapping[str, str]
    ) -> tuple[http.client.HTTPResponse, bytes]:
        try:
            self._connection.request(http_method, path, body, headers)
            response = self._connection.getresponse()
            return response, response.read()
        except (OSError, http.client.HTTPException) as error:
            self._connection.close()  # The next request reconnects.
            raise ZephyrError("unavailable", str(error)) from error


def _create_connection(endpoint: str, directory: Path | None) -> http.client.HTTPConnection:
    if directory is None:
        return http.client.HTTPConnection(endpoint, timeout=_ATTEMPT_TIMEOUT_SECONDS)
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.load_cert_chain(directory / "client.crt", directory / "client.key")
    return http.client.HTTPSConnection(endpoint, timeout=_ATTEMPT_TIMEOUT_SECONDS, context=context)


def _create_status_error(status: int, body: bytes) -> ZephyrError:
    """Describe a response that has no error code, such as that of a proxy."""
    return ZephyrError("unavailable" if status in _RETRYABLE_STATUSES else "unknown", f"HTTP {status}: {body[:200]!r}")


def _create_write_request(bucket: str, key: str, if_version: int | None) -> Message:
    """Every retry repeats requestId and firstSentAt, so the write is applied at most once."""
    request = {
        "bucket": bucket,
        "key": key,
        "requestId": uuid.uuid4().hex,
        "firstSentAt": datetime.now(timezone.utc).isoformat(),
    }
    if if_version is not None:
        request["ifVersion"] = str(if_version)
    return request


def _decode_object(message: Message) -> Object:
    """Protobuf JSON omits zero values, quotes 64-bit integers and encodes bytes in base64."""
    return Object(
        key=message["key"],
        version=int(message["version"]),
        size=int(message.get("size", 0)),
        checksum=base64.b64decode(message.get("checksum", "")),
        location=base64.b64decode(message.get("location", "")),
        modified_at=message["modifiedAt"],
        user_metadata=message.get("userMetadata", {}),
    )
