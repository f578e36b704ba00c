"""Connections that block, for the plain client and for the background of both."""

import os
import queue
import weakref
from collections import deque
from collections.abc import Mapping, Sequence
from time import monotonic
from typing import Any

import redis
from redis.connection import parse_url

from ._tries import Miss, Tries, failure_of

_OF_A_POOL = ("max_connections", "timeout", "queue_class")


class Pool:
    """One edge's connections. redis-py's own pool cannot keep a deadline, or tell whether a command was sent."""

    def __init__(self, url: str, options: Mapping[str, Any], size: int) -> None:
        given = {**options, **parse_url(url)}  # type: ignore[no-untyped-call]
        self._class = given.pop("connection_class", redis.Connection)
        self._options = {name: value for name, value in given.items() if name not in _OF_A_POOL}
        self._size = size
        self._idle: deque[Any] = deque()
        self._start_afresh()
        weakref.finalize(self, _disconnect, self._idle).atexit = False

    def _start_afresh(self) -> None:
        self._idle.clear()
        self._turns: queue.SimpleQueue[None] = queue.SimpleQueue()  # looked up now, since gevent replaces it after a fork
        for _ in range(self._size):
            self._turns.put(None)
        self._pid = os.getpid()

    def exchange(self, batch: Sequence[Tries], seconds: float) -> list[Any]:
        """Sends a try of each command at once, and returns the outcomes. In a batch each reply may take the seconds."""
        deadline = monotonic() + seconds
        if self._pid != os.getpid():
            self._start_afresh()
        turns = self._turns
        try:
            turns.get(timeout=seconds)
        except queue.Empty:
            return [Miss("no connection was free in time")] * len(batch)
        try:
            connection = self._take()
            outcomes = _converse(connection, batch, deadline, seconds)
            self._idle.append(connection)
            return outcomes
        finally:
            turns.put(None)

    def _take(self) -> Any:
        try:
            return self._idle.pop()
        except IndexError:
            return self._class(**self._options)

    def disconnect(self) -> None:
        _disconnect(self._idle)


def _disconnect(idle: deque[Any]) -> None:
    while True:
        try:
            connection = idle.pop()
        except IndexError:
            return
        connection.disconnect()


def _converse(connection: Any, batch: Sequence[Tries], deadline: float, seconds: float) -> list[Any]:
    outcomes: list[Any] = []
    try:
        _connect(connection, deadline)
        commands = [tries.start(deadline - monotonic()) for tries in batch]
        connection.send_packed_command(connection.pack_commands(commands))
        connection.update_current_socket_timeout(_left(deadline))
        for _ in batch:
            try:
                outcomes.append(connection.read_response())
            except redis.ResponseError as error:
                outcomes.append(failure_of(error))
            if len(outcomes) == 1:
                connection.update_current_socket_timeout(seconds)
    except Miss as miss:
        return [miss] * len(batch)
    except (redis.RedisError, OSError) as error:
        connection.disconnect()  # or the next command would get this one's reply
        outcomes.append(failure_of(error))
        outcomes += [Miss(str(error))] * (len(batch) - len(outcomes))
    except BaseException:
        connection.disconnect()
        raise
    return outcomes


def _connect(connection: Any, deadline: float) -> None:
    """Replaces a connection that the edge has closed, so that no try is put in doubt for that."""
    try:
        is_stale = connection.is_connected and connection.can_read()
    except (redis.RedisError, OSError):
        is_stale = True
    if is_stale:
        connection.disconnect()
    if not connection.is_connected:
        connection.socket_connect_timeout = _left(deadline)
        connection.socket_timeout = _left(deadline)
        connection.connect()


def _left(deadline: float) -> float:
    return max(0.001, deadline - monotonic())
