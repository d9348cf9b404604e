use quillpath_core::BlockKey;

/// A tokenised prompt, and the keys of its blocks in one namespace.
pub struct Prompt {
    keys: Vec<BlockKey>,
    tokens: Vec<u32>,
}

impl Prompt {
    pub fn from_tokens(root: BlockKey, tokens: Vec<u32>) -> Self {
        Self { keys: root.chain(&tokens).collect(), tokens }
    }

    pub fn token_count(&self) -> usize {
        self.tokens.len()
    }

    /// The key of every whole block.
    pub fn keys(&self) -> &[BlockKey] {
        &self.keys
    }

    /// The tokens that are at hand: the position of a block, and all from there to the end.
    pub fn tail(&self) -> (usize, &[u32]) {
        (0, &self.tokens)
    }

    /// The tokens from the start of `block` to the end. Those before the tail may be tokenised
    /// again. `block` is at most the number of keys.
    pub fn tokens_from(&self, block: usize) -> Vec<u32> {
        self.tokens[block * quillpath_core::BLOCK_TOKENS..].to_vec()
    }

    pub fn all_tokens(&self) -> Vec<u32> {
        self.tokens_from(0)
    }
}
