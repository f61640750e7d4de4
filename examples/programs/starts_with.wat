;; Keeps a row whose first string starts with its second. Each string is an address and a length.
;;
;;   restow sql "SELECT * FROM telemetry WHERE has_prefix(status, 'in_')" --program has_prefix=starts_with.wat
(module
  (memory 0)
  (func (export "filter")
    (param $text i32) (param $text_length i32) (param $prefix i32) (param $prefix_length i32) (result i32)
    (local $index i32)
    (if (i32.gt_u (local.get $prefix_length) (local.get $text_length))
      (then (return (i32.const 0))))
    (loop $compare
      (if (i32.eq (local.get $index) (local.get $prefix_length))
        (then (return (i32.const 1))))
      (if (i32.ne (i32.load8_u (i32.add (local.get $text) (local.get $index)))
                  (i32.load8_u (i32.add (local.get $prefix) (local.get $index))))
        (then (return (i32.const 0))))
      (local.set $index (i32.add (local.get $index) (i32.const 1)))
      (br $compare))
    (unreachable)))
