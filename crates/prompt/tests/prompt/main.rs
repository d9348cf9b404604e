mod bounds;
mod engines;
mod formats;
mod memo;
mod real;
mod requests;
