//! Why an answer ended.

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finish {
    Length,
    /// With the stop string, if it was one that ended the answer.
    Stop(Option<String>),
    Filtered,
}

impl Finish {
    /// Reads an engine's finish reason. Engines have many words for an answer that they broke off,
    /// such as `abort`, `error` and `server_interrupted`, so any unknown one counts as that.
    pub fn of(reason: &str, stop: Option<String>) -> Option<Self> {
        match reason {
            // The last two are Text Generation Inference's.
            "stop" | "tool_calls" | "function_call" | "eos_token" | "stop_sequence" => {
                Some(Self::Stop(stop))
            }
            "length" => Some(Self::Length),
            "content_filter" => Some(Self::Filtered),
            _ => None,
        }
    }
}
