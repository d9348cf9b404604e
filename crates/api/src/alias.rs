//! The operator's names for models, for clients that ask for a provider's.

use std::str::FromStr;

use wildmatch::WildMatch;

#[derive(Clone, Debug)]
pub struct Alias {
    pattern: String,
    matcher: WildMatch,
    pub model: String,
}

impl Alias {
    pub fn matches(&self, name: &str) -> bool {
        self.matcher.matches(name)
    }

    /// Its name, unless it is a pattern.
    pub fn name(&self) -> Option<&str> {
        (!self.pattern.contains(['*', '?'])).then_some(&self.pattern)
    }
}

impl FromStr for Alias {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once('=').map(|(pattern, model)| (pattern.trim(), model.trim()));
        let parts = parts.filter(|(pattern, model)| !pattern.is_empty() && !model.is_empty());
        let (pattern, model) = parts.ok_or("expected NAME=MODEL, such as 'claude-*=coder'")?;
        Ok(Self { pattern: pattern.into(), matcher: WildMatch::new(pattern), model: model.into() })
    }
}

impl std::fmt::Display for Alias {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}={}", self.pattern, self.model)
    }
}
