"""A client without an SDK, which follows the table of responses in "Writing a client"."""

import http.client
import json
import os
import time
from contextlib import closing
from urllib.parse import urlsplit

CONNECTION_ERRORS = (OSError, http.client.HTTPException)
RETRY_DELAY_S = 0.2


def open_connection():
    return closing(http.client.HTTPConnection(urlsplit(os.environ["WILDGATE_URL"]).netloc, timeout=60))


def wait_for_retry(response):
    time.sleep(max(RETRY_DELAY_S, float(response.getheader("Retry-After", 0))))


def send_request(path, body=None, headers=None, retry_path=None):
    """Returns the final status and body. After an unknown result it uses `retry_path`."""
    headers = {"Content-Type": "application/json", **(headers or {})}
    while True:
        try:
            with open_connection() as connection:
                connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
                response = connection.getresponse()
                content = json.loads(response.read())
        except CONNECTION_ERRORS:
            path = retry_path or path
            time.sleep(RETRY_DELAY_S)
            continue
        if response.status not in (429, 503, 504):
            return response.status, content
        if response.status == 504:
            path = retry_path or path
        wait_for_retry(response)


def submit_record(record, idempotency_key, operation=None, retry_path=None):
    headers = {"Idempotency-Key": idempotency_key} | ({"Wildgate-Operation": operation} if operation else {})
    return send_request("/v1/records", {"records": [record]}, headers, retry_path)
