;; Keeps a point within `radius_km` of a center, by the haversine formula. Shows the math imports.
;;
;;   restow sql "SELECT * FROM telemetry WHERE within_km(lat, lon, 51.95, 4.14, 25.0)" \
;;     --program within_km=within_km.wat
(module
  (import "env" "sin" (func $sin (param f64) (result f64)))
  (import "env" "cos" (func $cos (param f64) (result f64)))

  (func $convert_to_radians (param $degrees f64) (result f64)
    (f64.mul (local.get $degrees) (f64.const 0.017453292519943295)))

  (func $compute_haversine (param $radians f64) (result f64)
    (local $sine f64)
    (local.set $sine (call $sin (f64.mul (local.get $radians) (f64.const 0.5))))
    (f64.mul (local.get $sine) (local.get $sine)))

  (func (export "filter")
    (param $lat f64) (param $lon f64) (param $center_lat f64) (param $center_lon f64) (param $radius_km f64)
    (result i32)
    (f64.le
      (f64.add
        (call $compute_haversine
          (call $convert_to_radians (f64.sub (local.get $lat) (local.get $center_lat))))
        (f64.mul
          (f64.mul
            (call $cos (call $convert_to_radians (local.get $lat)))
            (call $cos (call $convert_to_radians (local.get $center_lat))))
          (call $compute_haversine
            (call $convert_to_radians (f64.sub (local.get $lon) (local.get $center_lon))))))
      (call $compute_haversine (f64.div (local.get $radius_km) (f64.const 6371))))))
