# K504: the dashboard flattened curves, and showed old values as current

**Found by** a model testing the dashboard in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A steep fall and a divergence were flat lines. | Values over ten times the median were clipped, so that one wrong report could not flatten the others. | Every value is plotted. Positive values that span more than a factor of 100 get a log scale. |
| A card showed a loss that `bodega curves` called "not reported". | It took the last point that had a value. | Both take the last point. |
| The total fell after an exclusion, without a word. | The count was only subtracted. | The page states it. |
| Curves of a stopped cluster looked current, even under the next run's id. | The last reply was kept without its time or run. | They are greyed out with their time. A new run id resets all history. |
| A run that finished during a pause was "paused", at 0 records per second. | A pause skipped the forecast. | It is "finished". During a pause the rate is unknown. |

Small values now get four digits, the members' order states its time, and the table of lost leases wraps.

**Failed attempts.** None.

**Cost.** One wrong point compresses the rest of its curve, and flattens it if a value is 0 or negative.

**A member that had only excluded records was "never connected".** The ledger's summary knows only sessions, and exclusions, evaluations and lookups open none. The state is now called `never trained`, which is what the summary shows. Scripts that compare `state` in `member list --json` need the new value.

**Tests.** `test_curves_show_every_value_and_their_age`, `test_run_can_finish_during_a_pause` and `test_member_that_has_excluded_records_is_not_listed_as_never_connected`.
