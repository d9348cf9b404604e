mod memo;
mod real;
mod requests;
