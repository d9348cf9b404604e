//! Clients match results to calls by id. Most templates print no id, so models go by position.

use std::collections::{HashMap, VecDeque};

use crate::chat::{Call, Message, Part};
use crate::json;
use crate::text::{Text, utf8};

/// Puts each run of results in the order of the calls just before it. Says whether any answers none.
pub(super) fn pair_results(messages: &mut [Message]) -> bool {
    let (mut unanswered, mut has_strays) = (HashMap::new(), false);
    let is_same_turn = |one: &Message, next: &Message| {
        next.is("tool") || one.is("assistant") && next.is("assistant")
    };
    for turn in messages.chunk_by_mut(is_same_turn) {
        let (answers, results) = turn.split_at_mut(turn.partition_point(|it| !it.is("tool")));
        let calls = || answers.iter().flat_map(|it| &it.calls);
        if calls().map(|it| Some(&*it.id)).eq(results.iter().map(|it| it.tool_call_id.as_deref())) {
            continue;
        }
        let mut is_answered =
            sort_results(calls(), results, &mut unanswered, &mut has_strays).into_iter();
        for answer in answers {
            let calls = std::mem::take(&mut answer.calls).into_iter();
            let (first, last): (_, Vec<_>) = calls.partition(|_| is_answered.next() == Some(true));
            unanswered.extend(last.iter().map(|it| (it.id.to_string(), it.clone())));
            // They must not take the place of a later call that has a result.
            answer.calls = first;
            answer.calls.extend(last);
        }
    }
    has_strays
}

/// Says which of the calls have a result. Results of `earlier` calls go last, and name their call.
fn sort_results<'a>(
    calls: impl Iterator<Item = &'a Call>,
    results: &mut [Message],
    earlier: &mut HashMap<String, Call>,
    has_strays: &mut bool,
) -> Vec<bool> {
    let (mut places, mut is_answered) = (HashMap::<_, VecDeque<_>>::new(), Vec::new());
    for call in calls {
        places.entry(&*call.id).or_default().push_back(is_answered.len());
        is_answered.push(false);
    }
    let mut placed = Vec::from_iter(results.iter_mut().map(|result| {
        let mut result = std::mem::take(result);
        let id = result.tool_call_id.clone().unwrap_or_default();
        // Calls may share an id, and one call may have several results.
        let place = places.get_mut(&*id).and_then(|all| match all.len() {
            1 => all.front().copied(),
            _ => all.pop_front(),
        });
        *has_strays |= place.is_none();
        match place {
            Some(place) => is_answered[place] = true,
            None => earlier.remove(&*id).iter().for_each(|call| name_call(&mut result, call)),
        }
        (place.unwrap_or(usize::MAX), result)
    }));
    placed.sort_by_key(|(place, _)| *place);
    results.iter_mut().zip(placed).for_each(|(result, (_, sorted))| *result = sorted);
    is_answered
}

fn name_call(result: &mut Message, Call { name, arguments, .. }: &Call) {
    let arguments = json::compact(arguments);
    let label = format!("[The result of the earlier call `{}` {}]", &**name, utf8(&arguments));
    match &mut result.content.parts[..] {
        [Part::Text(text)] => *text = Text::join([&label.into(), &*text], "\n"),
        _ => result.content.parts.insert(0, Part::Text(label.into())),
    }
}
