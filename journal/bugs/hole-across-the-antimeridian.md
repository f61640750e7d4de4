# A hole across the antimeridian was not subtracted

**Found by.** A model that had not written the code, reading the test of regions.

**Symptom.** A point at -175 matched a ring from 170 to 190 with a hole from -178 to -172.

**Cause.** Rings were counted separately for each shift of the whole polygon by 360 degrees.

**Fix.** Each ring is shifted by itself, and the rings that contain the point are counted once.

**Test.** `test_a_hole_is_subtracted_in_either_form_of_its_longitudes` in `tests/test_sql_values.py`.

**Cost.** Speed was not measured.
