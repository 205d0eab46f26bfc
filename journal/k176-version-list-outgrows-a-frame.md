# K176: A page of model versions outgrew a frame

Suspected by a model that read the audit's code, and confirmed by a test: 600 versions of a 16 GiB model exceed 16 MiB, so `audit` could not finish.

**Cause.** A page was limited by its versions, whose size grows with the model.

**Fix.** It is limited to 16,384 slices. The audit already asked for further pages.

**Test.** `test_a_page_of_a_large_models_versions_fits_a_frame`. **Cost.** None.
