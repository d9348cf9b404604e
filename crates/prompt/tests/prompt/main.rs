mod bounds;
mod converted;
mod engines;
mod formats;
mod memo;
mod real;
mod requests;
