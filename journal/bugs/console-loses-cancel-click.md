# The console lost a click on Cancel

**Found by** a browser test that failed once, and then by reading the page's script.

**Symptom.** A query kept running after a click on its Cancel button, with no error.

**Cause.** The panels above the list grow as they load. If they move the button between the press and the release, the browser sends it no
click. Whether that caused the test's failure is not known. From the code, a second cancellation also aborted the first one's request.

**Fix.** The button captures the pointer, and cancellations are sent one after another.

**Test.** `test_the_console_loses_no_click_on_cancel` moves the button under a pressed pointer, and then clicks two at once.

**Cost.** Dragging off a pressed button no longer avoids the cancellation.
