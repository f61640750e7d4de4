// Keeps a row whose first string is within `max_distance` single-byte edits of its second.
//
//   clang --target=wasm32 -O2 -nostdlib -Wl,--no-entry -o fuzzy_match.wasm fuzzy_match.c
//   restow sql "SELECT * FROM telemetry WHERE fuzzy_match(status, 'delivred', 1)" \
//     --program fuzzy_match=fuzzy_match.wasm

enum { MAX_PATTERN_LENGTH = 255 };

static int get_minimum(int left, int right) { return left < right ? left : right; }

__attribute__((export_name("filter"))) int filter(const char *text, int text_length, const char *pattern,
                                                  int pattern_length, int max_distance) {
    if (pattern_length > MAX_PATTERN_LENGTH) __builtin_trap();
    // One row of the Levenshtein matrix.
    int distances[MAX_PATTERN_LENGTH + 1];
    for (int j = 0; j <= pattern_length; j++) distances[j] = j;
    for (int i = 1; i <= text_length; i++) {
        int diagonal = distances[0];
        distances[0] = i;
        for (int j = 1; j <= pattern_length; j++) {
            int substitution = diagonal + (text[i - 1] != pattern[j - 1]);
            diagonal = distances[j];
            distances[j] = get_minimum(substitution, get_minimum(distances[j], distances[j - 1]) + 1);
        }
    }
    return distances[pattern_length] <= max_distance;
}
