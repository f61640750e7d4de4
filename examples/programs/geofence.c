// Keeps a point inside a polygon around the southern North Sea, by counting the edges that a ray crosses.
//
//   clang --target=wasm32 -O2 -nostdlib -Wl,--no-entry -o geofence.wasm geofence.c
//   restow sql "SELECT * FROM telemetry WHERE lat BETWEEN 51 AND 55 AND geofence(lat, lon)" \
//     --program geofence=geofence.wasm

static const struct { double lat, lon; } VERTICES[] = {
    {51.0, 1.5}, {51.3, 4.5}, {53.3, 6.0}, {53.4, 10.2}, {55.0, 8.5}, {54.5, 0.0}, {52.8, 1.8},
};
enum { VERTEX_COUNT = sizeof VERTICES / sizeof VERTICES[0] };

__attribute__((export_name("filter"))) int filter(double lat, double lon) {
    int is_inside = 0;
    for (int i = 0, j = VERTEX_COUNT - 1; i < VERTEX_COUNT; j = i++) {
        if ((VERTICES[i].lat > lat) != (VERTICES[j].lat > lat)) {
            double slope = (VERTICES[j].lon - VERTICES[i].lon) / (VERTICES[j].lat - VERTICES[i].lat);
            is_inside ^= lon < VERTICES[i].lon + slope * (lat - VERTICES[i].lat);
        }
    }
    return is_inside;
}
