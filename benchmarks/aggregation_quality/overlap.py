"""Held-out loss when members train their next task during an upload.

Times are in units of one task's training. Other options are those of simulate.py, whose --prefetch is the
overlapped download. A member that waits for both transfers is simulate.py's default: its cycle is longer, but
its updates are as many rounds old. Compare at equal --records, or with fewer for the waiting member.
"""

import argparse
import collections
import heapq
import json

import numpy as np
from problems import create_problem
from simulate import AsynchronousRun, parse_arguments


class OverlappedRun(AsynchronousRun):
    def compute_final_weights(self, upload_duration):
        for _ in range(self.arguments.members):
            self.add_member(self.random.random())
        events, self.events = self.events, []
        open_counts = collections.Counter()
        while events:
            time, member, task = heapq.heappop(events)
            if task is not None:
                weights = self.finish_task(time, member, *task)
                open_counts[member] -= 1
                if open_counts[member]:  # In the ledger, an update does not end its session's next task.
                    self.weighting.start_task(member, "", member, self.arguments.task_records)
                continue
            self.start_task(time, member)
            if self.events:
                end_time, _, task = self.events.pop()
                open_counts[member] += 1
                heapq.heappush(events, (end_time + upload_duration, member, task))
                heapq.heappush(events, (np.nextafter(end_time, np.inf), member, None))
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
