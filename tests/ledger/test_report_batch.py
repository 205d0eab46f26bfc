"""Task reports of a large run wait for the next log write."""

import asyncio

from bodega.ledger.leader.report_batch import ReportBatch


def test_only_reports_of_a_large_run_are_held_and_they_precede_the_releasing_command():
    async def scenario():
        batch = ReportBatch(max_delay_seconds=3600)
        reports = [asyncio.create_task(batch.hold_report(task_count)) for task_count in (16, 4000, 4000)]
        await reports[0]
        assert [report.done() for report in reports] == [True, False, False]
        await batch.release_reports()
        assert all(report.done() for report in reports)

    asyncio.run(scenario())


def test_report_is_released_after_the_delay_without_any_command():
    async def scenario():
        report = asyncio.create_task(ReportBatch(max_delay_seconds=0).hold_report(4000))
        await asyncio.wait([report], timeout=60)
        assert report.done()

    asyncio.run(scenario())
