//! Finds the edges of a polygon at a latitude, so that the cost of a point does not grow with the vertices.

use std::ops::RangeInclusive;

use super::Point;

/// Long edges are listed in many bands, so the bands are widened until each edge is in this many on average.
const MAX_BANDS_PER_EDGE: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(super) struct Edge {
    pub south: Point,
    pub north: Point,
    /// Identifies its ring and that ring's copy.
    pub copy_index: u32,
}

/// The edges that overlap each of equal bands of latitude, in the order in which they were given.
#[derive(Debug)]
pub(super) struct EdgeIndex {
    south: f64,
    bands_per_degree: f64,
    /// The start of each band in `edges`, and then their end.
    offsets: Vec<usize>,
    edges: Vec<Edge>,
}

impl EdgeIndex {
    pub fn new(edges: &[Edge]) -> Self {
        let south = edges.iter().map(|edge| edge.south.lat).fold(f64::INFINITY, f64::min);
        let height = edges.iter().map(|edge| edge.north.lat - south).fold(0.0, f64::max);
        let mut band_count = edges.len().max(1);
        loop {
            let bands_per_degree =
                Some(band_count as f64 / height).filter(|it| it.is_finite()).unwrap_or(0.0);
            let mut index =
                Self { south, bands_per_degree, offsets: vec![0; band_count + 1], edges: Vec::new() };
            let ranges =
                Vec::from_iter(edges.iter().map(|edge| index.find_bands(edge.south.lat, edge.north.lat)));
            let entry_count: usize = ranges.iter().map(|range| range.clone().count()).sum();
            if entry_count > MAX_BANDS_PER_EDGE * edges.len() {
                band_count = band_count.div_ceil(2);
                continue;
            }
            let list_entries =
                |(range, edge): (RangeInclusive<usize>, Edge)| range.map(move |band| (band, edge));
            let mut entries =
                Vec::from_iter(ranges.into_iter().zip(edges.iter().copied()).flat_map(list_entries));
            entries.sort_by_key(|(band, _)| *band);
            index.offsets =
                (0..=band_count).map(|band| entries.partition_point(|entry| entry.0 < band)).collect();
            index.edges = entries.into_iter().map(|(_, edge)| edge).collect();
            return index;
        }
    }

    /// It does not decrease with `lat`, so the bands of an edge include that of each of its points.
    pub fn find_band(&self, lat: f64) -> usize {
        (((lat - self.south) * self.bands_per_degree) as usize).min(self.offsets.len() - 2)
    }

    pub fn find_bands(&self, south: f64, north: f64) -> RangeInclusive<usize> {
        self.find_band(south)..=self.find_band(north)
    }

    pub fn get_edges(&self, band: usize) -> &[Edge] {
        &self.edges[self.offsets[band]..self.offsets[band + 1]]
    }
}
