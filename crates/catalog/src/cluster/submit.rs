//! Getting a command to whichever node leads, until one answers.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::leader::Answer;
use super::node::{Node, Question};
use super::uploads;
use crate::log::Mark;
use crate::state::{Request, RequestId, Verdict};
use crate::{
    CatalogError, Command, CommitError, Committed, Proviso, Refusal, RegisterChange, RegisterUpdate,
};

const ATTEMPT_LIMIT: Duration = Duration::from_secs(10);
const RETRY_PAUSE_FIRST: Duration = Duration::from_millis(20);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);
/// How long the feed gets to bring an acknowledged commit before the bucket is asked.
const FEED_ALLOWANCE: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub struct Submission {
    request: Request,
    /// Of the head that the sender knows.
    mark: Mark,
}

impl Question for Submission {
    const SERVICE: &'static str = "catalog.commit";
    type Answer = Result<Answer, String>;

    async fn answer(self, node: Arc<Node>) -> Option<Self::Answer> {
        node.leader()
            .filter(|_| node.replica.view().head.shares_history_with(self.mark))?
            .submit(&node.replica, &node.environment, self.request)
            .await
            .map_err(|error| error.to_string())
            .transpose()
    }
}

/// A node that has lost the store can still commit the others, through its peers.
fn may_name_uploads(command: &Command) -> bool {
    let names_blobs = |update: &RegisterUpdate| matches!(&update.change, RegisterChange::Set { blobs, .. } if !blobs.is_empty());
    match command {
        Command::AddSource { .. } | Command::UpdateSource { .. } | Command::RemoveSource { .. } => false,
        Command::Transact { registers, alerts } => !alerts.is_empty() || registers.iter().any(names_blobs),
        _ => true,
    }
}

impl Node {
    pub async fn commit(self: &Arc<Self>, command: Command) -> Result<Committed, CommitError> {
        let mut trouble = "the store does not answer".to_owned();
        let attempts = timeout(self.config.commit_timeout, async {
            if self.replica.is_displaced() || may_name_uploads(&command) {
                self.confirm_store(&mut trouble).await?;
                if self.config.checks_uploads
                    && let Some(object) = uploads::first_missing(&self.replica, &command).await
                {
                    return Err(Refusal::Fenced(object).into());
                }
            }
            trouble = "no leader answered".to_owned();
            Ok(self.submit(command, &mut trouble).await?)
        });
        match self.stop.run_until_cancelled(attempts).await {
            // Losing a compare-and-swap is routine.
            Some(Ok(Err(CommitError::Refused(refusal))))
                if !matches!(refusal, Refusal::RegisterChanged(_)) =>
            {
                tracing::info!(reason = %refusal, "the catalog refused a commit");
                Err(refusal.into())
            }
            Some(Ok(outcome)) => outcome,
            Some(Err(_)) => Err(CommitError::Unknown(trouble)),
            None => Err(CommitError::Unknown("this node is stopping".into())),
        }
    }

    /// What a command names was uploaded to this node's store, and the leader's may have become another. Only a read
    /// of the head after the upload shows that they are still one.
    async fn confirm_store(&self, trouble: &mut String) -> Result<(), CommitError> {
        loop {
            match self.replica.confirm().await {
                Ok(_) => return Ok(()),
                Err(error @ CatalogError::Displaced) => return Err(CommitError::Unknown(error.to_string())),
                Err(error) => *trouble = error.to_string(),
            }
            sleep(RETRY_PAUSE_MAX).await;
        }
    }

    async fn submit(self: &Arc<Self>, command: Command, trouble: &mut String) -> Verdict {
        let id = RequestId { since: self.replica.view().head.seq, random: self.environment.random() };
        let mut request =
            Request { id, resent: false, command: Arc::new(command), proviso: Proviso::current() };
        let mut pause = RETRY_PAUSE_FIRST;
        loop {
            let epoch = self.leadership().epoch;
            let submission = Submission { request: request.clone(), mark: self.replica.view().head.mark() };
            match self.ask_leader(submission, ATTEMPT_LIMIT).await {
                Some(Ok(Answer { verdict, write })) => {
                    self.catch_up(write).await;
                    return verdict;
                }
                Some(Err(cause)) => *trouble = cause,
                None => {}
            }
            request.resent = true;
            self.pause(epoch, pause).await;
            let same_leader = self.leadership().epoch == epoch;
            pause = if same_leader { (pause * 2).min(RETRY_PAUSE_MAX) } else { RETRY_PAUSE_FIRST };
        }
    }

    async fn catch_up(&self, write: u64) {
        let ask_bucket = async {
            loop {
                sleep(FEED_ALLOWANCE).await;
                let _ = self.replica.confirm().await;
            }
        };
        tokio::select! {
            biased;
            () = self.replica.wait_for(|view| view.head.write >= write) => {}
            () = ask_bucket => {}
        }
    }
}
