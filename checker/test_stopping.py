"""The recording ends when it is told to."""

import multiprocessing
import os
import signal
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import MagicMock, patch

from checker import __main__ as command_line

PATIENCE_S = 120.0


def record_until_a_client_gets_sigterm() -> None:
    load = MagicMock(stop=threading.Event())

    def client() -> None:
        # This only lets the main thread fall asleep. Linux gives a process's signal to the named thread, if it may.
        time.sleep(0.5)
        os.kill(threading.get_native_id(), signal.SIGTERM)
        assert load.stop.wait(PATIENCE_S), "the signal was lost"

    def run(*_: object) -> None:
        with ThreadPoolExecutor() as pool:
            pool.submit(client).result()

    load.run = run
    options = command_line.parser().parse_args(["record", "cluster.json", "--out=record.jsonl"])
    with patch.object(command_line, "Load", return_value=load):
        command_line.record(options)


class Stopping(unittest.TestCase):
    def test_sigterm_stops_the_clients_whichever_thread_it_is_given_to(self) -> None:
        process = multiprocessing.get_context("spawn").Process(target=record_until_a_client_gets_sigterm)
        process.start()
        process.join()
        self.assertEqual(process.exitcode, 0)
