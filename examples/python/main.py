"""Write, read, list and delete an object.

Start a cluster with `zephyr dev`, and run `python3 examples/python/main.py`.
"""

import argparse
import sys
from contextlib import closing
from pathlib import Path

from zephyr_client import Client, ZephyrError

BUCKET = "example"
KEY = "clips/été 2024.mp4"


def run_example(client: Client) -> None:
    """Print the result of each kind of call."""
    first = client.put_object(BUCKET, KEY, size=1024, location=b"volume-7:0")
    print("put:", first)
    client.put_object(BUCKET, KEY, size=2048, user_metadata={"codec": "av1"}, if_version=first.version)
    print("get:", client.get_object(BUCKET, KEY))
    try:
        client.delete_object(BUCKET, KEY, if_version=first.version)
    except ZephyrError as error:
        if error.code != "failed_precondition":
            raise
        print("delete of the replaced version:", error.code)
    print("list:", [item.key for item in client.list_objects(BUCKET, "clips/")])
    client.delete_object(BUCKET, KEY)
    print("get after delete:", client.get_object(BUCKET, KEY))


def main() -> None:
    """Parse the arguments and run the example."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", default="127.0.0.1:7400", help="HTTP HOST:PORT of any cache")
    parser.add_argument("--certs-dir", type=Path, help="use TLS with the client certificate in this directory")
    arguments = parser.parse_args()
    with closing(Client(arguments.endpoint, arguments.certs_dir)) as client:
        try:
            run_example(client)
        except ZephyrError as error:
            sys.exit(str(error))


if __name__ == "__main__":
    main()
