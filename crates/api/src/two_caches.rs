//! Choosing between the two caches of a key, in a cluster that has no tenants file and served
//! requests before its first folder of release 92908b1b joined.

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
        if let Some(tenant) = self.api.tenants.other_cache(&grant.tenant) {
            let mut least = u32::MAX;
            for candidate in [grant.clone(), Grant { tenant, ..(*grant).clone() }.into()] {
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
