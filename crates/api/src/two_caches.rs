//! Choosing between the caches of a key. It has several only if a cluster served it before one of
//! its folders of release 92908b1b joined.

use std::sync::Arc;

use quillpath_prompt::Prompt;

use super::Backend;
use super::admission::account::Reservation;
use super::error::ApiError;
use super::format::Shape;
use super::head::Head;
use super::prepare::{Asked, Received};
use super::service::Service;
use super::tenants::Grant;

impl<B: Backend> Service<B> {
    /// Prepares a request for whichever of its tenant's caches has more of its prompt.
    pub async fn prepare_warmest(
        &self,
        shape: Shape,
        head: &Head,
        mut grant: Arc<Grant>,
        received: Received,
        room: &mut Reservation,
    ) -> Result<(Asked, Prompt), ApiError> {
        let others = self.api.tenants.other_caches(&grant.tenant);
        if !others.is_empty() {
            let (own, mut least) = (grant.clone(), u32::MAX);
            let others = others.into_iter().map(|tenant| Grant { tenant, ..(*own).clone() }.into());
            for candidate in Vec::from_iter([own.clone()].into_iter().chain(others)) {
                let copy = Received { bytes: received.bytes.clone(), ..received };
                let (arrived, tried) = (received.arrived, candidate.clone());
                let count = async {
                    let (Asked { model, namespace, .. }, prompt) =
                        self.prepare(shape, head, tried, copy, room).await?;
                    Ok::<_, ApiError>(
                        self.backend.uncached_tokens(&model, &namespace, &prompt, arrived).await,
                    )
                };
                // Boxed, so that other requests carry no room for it.
                let uncached = Box::pin(count).await?;
                if uncached < least {
                    (grant, least) = (candidate, uncached);
                }
            }
        }
        self.prepare(shape, head, grant, received, room).await
    }
}
