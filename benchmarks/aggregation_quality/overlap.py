"""Held-out loss when members train their next task during an upload.

Times are in units of one task's training. Other options are those of simulate.py, whose --prefetch is the
overlapped download. A member that waits for both transfers is simulate.py's default: its cycle is longer, but
its updates are as many rounds old. Compare at equal --records, or with fewer for the waiting member.
"""

import argparse
import heapq
import json

import numpy as np
from problems import create_problem
from simulate import AsynchronousRun, parse_arguments


class OverlappedRun(AsynchronousRun):
    """A member alternates between two numbers, so that two of its tasks can be open at once."""

    def compute_final_weights(self, upload_duration):
        member_count = self.arguments.members
        for _ in range(member_count):
            self.add_member(self.random.random())
        self.durations |= {member + member_count: duration for member, duration in self.durations.items()}
        events, self.events = self.events, []
        while events:
            time, member, task = heapq.heappop(events)
            if task is not None:
                weights = self.finish_task(time, member, *task)
                continue
            self.start_task(time, member)
            if self.events:
                end_time, _, task = self.events.pop()
                heapq.heappush(events, (end_time + upload_duration, member, task))
                next_number = (member + member_count - 1) % (2 * member_count) + 1
                heapq.heappush(events, (np.nextafter(end_time, np.inf), next_number, None))
        return weights


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--upload", type=float, default=0.1, help="the duration of an upload, below 0.5")
    options, other_arguments = parser.parse_known_args()
    arguments = parse_arguments(other_arguments)
    problem = create_problem(arguments.problem, arguments.data_directory, arguments.records)
    rows = problem.rows[np.random.default_rng(arguments.seed).permutation(len(problem.rows))]
    weights = OverlappedRun(problem, rows, arguments).compute_final_weights(options.upload)
    print(json.dumps({"loss": round(problem.compute_loss(weights), 4)}))


if __name__ == "__main__":
    main()
