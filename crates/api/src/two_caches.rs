//! Choosing between the two caches of a key, in a cluster that has no tenants file and served
//! requests before its first folder of release 92908b1b joined.

use quillpath_core::Tenant;
use quillpath_prompt::Prompt;

use super::Backend;
use super::admission::account::Reservation;
use super::error::ApiError;
use super::format::Shape;
use super::head::Head;
use super::prepare::{Asked, Received};
use super::service::Service;

impl<B: Backend> Service<B> {
    /// Prepares a request for whichever of its tenant's caches has more of its prompt.
    pub async fn prepare_warmest(
        &self,
        shape: Shape,
        head: &Head,
        mut tenant: Tenant,
        received: Received,
        room: &mut Reservation,
    ) -> Result<(Asked, Prompt), ApiError> {
        if let Some(other) = self.api.tenants.other_cache(&tenant) {
            let mut least = u32::MAX;
            for candidate in [tenant.clone(), other] {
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
                    (tenant, least) = (candidate, uncached);
                }
            }
        }
        self.prepare(shape, head, tenant, received, room).await
    }
}
