"""Cuts the power before each write and sync of a workload, in copies, while the workload goes on."""

import itertools
import random
import shutil

from bodega.simulation.deterministic.disk import FaultyDisk


class PowerLossSweep:
    """`disk` is for the workload, which keeps `acknowledged` at a value that describes what must survive."""

    def __init__(self, directory, copies_per_operation=3):
        self.root = directory / "root"
        self.root.mkdir(exist_ok=True)
        self.acknowledged = None
        self.disk = FaultyDisk()
        self.disk.mount_directory(self.root)
        self.disk.observe_operation = lambda path: self.cut_power()
        self._directory = directory
        self.copies_per_operation = copies_per_operation
        self._numbers = itertools.count()
        self._copies = []

    def cut_power(self):
        for _ in range(self.copies_per_operation):
            number = next(self._numbers)
            target = self._directory / f"copy-{number}"
            self.disk.copy_after_crash(self.root, target, random.Random(number))
            self._copies.append((target, self.acknowledged))

    def acknowledge_state(self, value):
        self.acknowledged = value
        for _ in range(4):  # These copies have the most to lose.
            self.cut_power()

    def kill_process(self):
        """Go on in a copy, in which what was unsynced is still unsynced."""
        old_root, self.root = self.root, self._directory / f"root-{next(self._numbers)}"
        self.disk.observe_operation = None
        self.disk = self.disk.copy_after_crash(old_root, self.root, None)
        self.disk.mount_directory(self.root)
        self.disk.observe_operation = lambda path: self.cut_power()

    def iter_copies(self):
        """Yield each (directory, disk, acknowledged value at the time), and delete the directory."""
        assert self._copies
        while self._copies:
            target, acknowledged = self._copies.pop()
            disk = FaultyDisk()
            disk.mount_directory(target)
            yield target, disk, acknowledged
            shutil.rmtree(target)
