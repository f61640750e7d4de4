;; Keeps a reading that endangers chilled cargo: its temperature is further than `tolerance_c` from 5 °C, or
;; its dew point, estimated as temperature_c - (100 - humidity_pct) / 5, is within 2 °C of the temperature.
;;
;;   restow sql "SELECT * FROM telemetry WHERE cold_chain(temperature_c, humidity_pct, 3.0)" \
;;     --program cold_chain=cold_chain.wat
(module
  (func (export "filter")
    (param $temperature_c f64) (param $humidity_pct f64) (param $tolerance_c f64) (result i32)
    (i32.or
      (f64.gt (f64.abs (f64.sub (local.get $temperature_c) (f64.const 5))) (local.get $tolerance_c))
      (f64.lt
        (f64.div (f64.sub (f64.const 100) (local.get $humidity_pct)) (f64.const 5))
        (f64.const 2)))))
