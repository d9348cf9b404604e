//! Tables for a terminal.

use std::fmt::{self, Write};

use quillpath_load::printable;

/// A longer cell sticks out. `format!` panics at a width of over 65,535.
const WIDEST_COLUMN: usize = 200;

/// The first `names` columns are aligned to the left, and the rest to the right.
pub fn write_rows(
    out: &mut impl Write,
    names: usize,
    rows: &[impl AsRef<[String]>],
) -> fmt::Result {
    let mut widths = Vec::new();
    for row in rows {
        widths.resize(widths.len().max(row.as_ref().len()), 0);
        for (width, cell) in widths.iter_mut().zip(row.as_ref()) {
            *width = printable(cell).chars().count().clamp(*width, WIDEST_COLUMN);
        }
    }
    for row in rows {
        for (at, (cell, &width)) in row.as_ref().iter().zip(&widths).enumerate() {
            let (gap, cell) = (if at == 0 { "" } else { "  " }, printable(cell));
            match at < names {
                true => write!(out, "{gap}{cell:<width$}")?,
                false => write!(out, "{gap}{cell:>width$}")?,
            }
        }
        writeln!(out)?;
    }
    Ok(())
}
