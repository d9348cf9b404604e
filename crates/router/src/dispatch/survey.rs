//! What other cells are told of this one's workers.

use quillpath_cells::Survey;
use quillpath_core::wire::{CellModel, CellQueue};

use super::Dispatcher;

/// One very long prompt makes one worker busy, and not its whole cell.
const LONGEST_QUEUE_S: f32 = 2.0;
/// What a request at the door is taken to need. Most that wait there are cold.
const HELD_S: f32 = 1.0;

impl Dispatcher {
    pub fn survey(&self) -> Survey {
        let (directory, names) = (&self.0.directory, self.0.workers.naming.names());
        let (ledger, listed) = (directory.ledger().get(), names.listed());
        let (is_ready, is_warm) = (directory.is_ready(), directory.index().worker_blocks() > 0);
        let mut survey = Survey { names: names.clone(), is_ready, is_warm, ..Survey::default() };
        for spec in ledger.specs() {
            let served = listed.iter().filter(|it| it.model.name == spec.name && it.has_workers());
            let mut served_as = Vec::from_iter(served.clone().map(|it| it.name.clone()));
            served_as.sort_unstable();
            let (mut queue, mut workers) = (CellQueue::default(), 0);
            if let Some(model) =
                served.take(1).find_map(|it| self.0.workers.models.served(&it.model))
            {
                for (_, load) in model.pool.loads().filter(|(_, it)| !it.down && !it.draining) {
                    let seconds = load.compute.seconds() + load.seat_wait[0];
                    queue.seconds += seconds.min(LONGEST_QUEUE_S);
                    queue.pace += load.priced_pace();
                    workers += 1;
                }
                workers = workers.max(1);
                queue.seconds += model.pool.door.held() as f32 * HELD_S;
                queue.seconds /= workers as f32;
            }
            let (definition, tokenizer) = (spec.definition(), ledger.tokenizer(&spec.name));
            let lineups = names.lineups(&spec.name);
            let model =
                CellModel { name: spec.name.into(), definition, tokenizer, served_as, lineups };
            survey.workers += workers;
            survey.models.push((model, queue));
        }
        survey.sound_bridges = self.0.workers.sound_bridges().collect();
        survey
    }
}
