"""A submission's calls on the trainer's thread."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from bodega.client.training.trainer_thread import TrainerThread
from bodega.protocol.errors import InputError


def raise_error(error):
    raise error


def test_results_and_errors_reach_the_calling_worker():
    def call_functions():
        with pytest.raises(ValueError, match="invalid"):
            thread.call_function(raise_error, ValueError("invalid"))
        return thread.call_function(threading.get_ident)

    thread = TrainerThread()
    with ThreadPoolExecutor() as executor:
        assert thread.wait_for_result(executor.submit(call_functions)) == threading.get_ident()


def test_an_interruption_fails_the_running_call_and_all_later_ones():
    thread = TrainerThread()
    with ThreadPoolExecutor() as executor:
        future = executor.submit(thread.call_function, raise_error, KeyboardInterrupt())
        with pytest.raises(KeyboardInterrupt):
            thread.wait_for_result(future)
        assert isinstance(future.exception(), InputError)
    with pytest.raises(InputError, match="interrupted before its weights were encoded"):
        thread.call_function(threading.get_ident)
