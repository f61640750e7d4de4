//! PostgreSQL's types, and which of them represents each Arrow type.

use arrow::datatypes::{DataType, Field, TimeUnit};

pub mod oids {
    pub const BOOL: u32 = 16;
    pub const BYTEA: u32 = 17;
    pub const CHAR: u32 = 18;
    pub const NAME: u32 = 19;
    pub const INT8: u32 = 20;
    pub const INT2: u32 = 21;
    pub const INT4: u32 = 23;
    pub const TEXT: u32 = 25;
    pub const OID: u32 = 26;
    pub const JSON: u32 = 114;
    pub const FLOAT4: u32 = 700;
    pub const FLOAT8: u32 = 701;
    pub const UNKNOWN: u32 = 705;
    pub const BPCHAR: u32 = 1042;
    pub const VARCHAR: u32 = 1043;
    pub const DATE: u32 = 1082;
    pub const TIME: u32 = 1083;
    pub const TIMESTAMP: u32 = 1114;
    pub const TIMESTAMPTZ: u32 = 1184;
    pub const INTERVAL: u32 = 1186;
    pub const NUMERIC: u32 = 1700;
    pub const UUID: u32 = 2950;
    pub const JSONB: u32 = 3802;
}

/// A row of `pg_type`.
pub struct TypeEntry {
    pub oid: u32,
    pub array_oid: u32,
    pub name: &'static str,
    pub sql_name: &'static str,
    /// In bytes, or -1 if it varies.
    pub length: i16,
    pub category: &'static str,
}

const fn define_type(
    oid: u32,
    array_oid: u32,
    name: &'static str,
    sql_name: &'static str,
    length: i16,
    category: &'static str,
) -> TypeEntry {
    TypeEntry { oid, array_oid, name, sql_name, length, category }
}

pub const POSTGRES_TYPES: [TypeEntry; 22] = [
    define_type(oids::BOOL, 1000, "bool", "boolean", 1, "B"),
    define_type(oids::BYTEA, 1001, "bytea", "bytea", -1, "U"),
    define_type(oids::CHAR, 1002, "char", "\"char\"", 1, "Z"),
    define_type(oids::NAME, 1003, "name", "name", 64, "S"),
    define_type(oids::INT8, 1016, "int8", "bigint", 8, "N"),
    define_type(oids::INT2, 1005, "int2", "smallint", 2, "N"),
    define_type(oids::INT4, 1007, "int4", "integer", 4, "N"),
    define_type(oids::TEXT, 1009, "text", "text", -1, "S"),
    define_type(oids::OID, 1028, "oid", "oid", 4, "N"),
    define_type(oids::JSON, 199, "json", "json", -1, "U"),
    define_type(oids::FLOAT4, 1021, "float4", "real", 4, "N"),
    define_type(oids::FLOAT8, 1022, "float8", "double precision", 8, "N"),
    define_type(oids::BPCHAR, 1014, "bpchar", "character", -1, "S"),
    define_type(oids::VARCHAR, 1015, "varchar", "character varying", -1, "S"),
    define_type(oids::DATE, 1182, "date", "date", 4, "D"),
    define_type(oids::TIME, 1183, "time", "time without time zone", 8, "D"),
    define_type(oids::TIMESTAMP, 1115, "timestamp", "timestamp without time zone", 8, "D"),
    define_type(oids::TIMESTAMPTZ, 1185, "timestamptz", "timestamp with time zone", 8, "D"),
    define_type(oids::INTERVAL, 1187, "interval", "interval", 16, "T"),
    define_type(oids::NUMERIC, 1231, "numeric", "numeric", -1, "N"),
    define_type(oids::UUID, 2951, "uuid", "uuid", 16, "U"),
    define_type(oids::JSONB, 3807, "jsonb", "jsonb", -1, "U"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PostgresType {
    pub oid: u32,
    /// The precision and scale in PostgreSQL's encoding, or -1.
    pub modifier: i32,
}

impl PostgresType {
    pub fn from_field(field: &Field) -> Self {
        match restow_types::is_json_field(field) {
            true => Self { oid: oids::JSON, modifier: -1 },
            false => Self::from_arrow(field.data_type()),
        }
    }

    /// Returns a type that holds every value of `data_type`, apart from nanoseconds.
    pub fn from_arrow(data_type: &DataType) -> Self {
        use DataType::*;
        let create_numeric =
            |precision: i32, scale: i32| Self { oid: oids::NUMERIC, modifier: (precision << 16 | scale) + 4 };
        let oid = match data_type {
            Boolean => oids::BOOL,
            Int8 | UInt8 | Int16 => oids::INT2,
            UInt16 | Int32 => oids::INT4,
            UInt32 | Int64 => oids::INT8,
            UInt64 => return create_numeric(20, 0),
            Float16 | Float32 => oids::FLOAT4,
            Float64 => oids::FLOAT8,
            Decimal32(precision, scale)
            | Decimal64(precision, scale)
            | Decimal128(precision, scale)
            | Decimal256(precision, scale) => {
                return create_numeric(
                    i32::from(*precision) - i32::from(*scale).min(0),
                    i32::from(*scale).max(0),
                );
            }
            Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => oids::BYTEA,
            Date32 | Date64 => oids::DATE,
            Time32(_) | Time64(_) => oids::TIME,
            Timestamp(unit, zone) => {
                let oid = if zone.is_some() { oids::TIMESTAMPTZ } else { oids::TIMESTAMP };
                let modifier = match unit {
                    TimeUnit::Second => 0,
                    TimeUnit::Millisecond => 3,
                    TimeUnit::Microsecond | TimeUnit::Nanosecond => -1,
                };
                return Self { oid, modifier };
            }
            Duration(_) | Interval(_) => oids::INTERVAL,
            Dictionary(_, values) => return Self::from_arrow(values),
            List(item) | LargeList(item) | FixedSizeList(item, _) if !item.data_type().is_nested() => {
                Self::from_arrow(item.data_type()).find_entry().map_or(oids::JSON, |entry| entry.array_oid)
            }
            _ if data_type.is_nested() => oids::JSON,
            _ => oids::TEXT,
        };
        Self { oid, modifier: -1 }
    }

    fn find_entry(self) -> Option<&'static TypeEntry> {
        POSTGRES_TYPES.iter().find(|entry| entry.oid == self.oid)
    }

    pub fn get_length(self) -> i16 {
        self.find_entry().map_or(-1, |entry| entry.length)
    }

    /// Returns `None` unless `oid` is that of an array.
    pub fn find_element_oid(oid: u32) -> Option<u32> {
        POSTGRES_TYPES.iter().find(|entry| entry.array_oid == oid).map(|entry| entry.oid)
    }
}
