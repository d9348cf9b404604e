//! Turns request bodies into tokens and block keys.
