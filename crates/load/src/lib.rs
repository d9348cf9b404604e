//! An open-loop client that checks every answer.
