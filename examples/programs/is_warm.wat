;; Keeps a row whose temperature is above a limit.
;;
;;   restow sql "SELECT * FROM telemetry WHERE is_warm(temperature_c, 8.0)" --program is_warm=is_warm.wat
(module
  (func (export "filter") (param $temperature_c f64) (param $limit_c f64) (result i32)
    (f64.gt (local.get $temperature_c) (local.get $limit_c))))
