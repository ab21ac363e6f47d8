//! Visits the copies of all listed segments once per review, in steps between which the primary serves calls.
//!
//! It leaves queues of repairs and of lost segments. A finished task takes the next one from those, and needs no further survey.

use super::copies::CopySurvey;
use super::health::HealthSurvey;
use crate::service::Server;
use crate::state::segments::SegmentIndex;
use itertools::Itertools;
use listcast_wire::{Threshold, ThresholdKind, Time};
use std::time::Duration;

const STEP_SEGMENT_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Segment, 128, 8);
const STEP_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct Survey {
    pub step_time: Time,
    /// A segment that is added meanwhile has a higher index, so it is visited too.
    next_index: SegmentIndex,
    copies: CopySurvey,
    health: HealthSurvey,
}

impl Server<'_> {
    pub(super) fn start_survey(&mut self) {
        let (step_time, copies, health) = (self.context.now, self.start_copy_survey(), self.start_health_survey());
        self.service.segments.survey = Some(Survey { step_time, next_index: 0, copies, health }.into());
    }

    /// Runs the next step if it is due. Returns whether that has finished the survey.
    pub(super) fn continue_survey(&mut self) -> bool {
        let now = self.context.now;
        let Some(mut survey) = self.service.segments.survey.take_if(|next| next.step_time <= now) else { return false };
        let segments = self.state.segments.iter_segments_from(survey.next_index).take(STEP_SEGMENT_COUNT.get());
        let segments = segments.map(|(index, segment)| (index, segment.id, self.list_copies(segment))).collect_vec();
        self.environment.statistics.segment_visit_count += segments.len() as u64;
        for (index, id, copies) in segments {
            self.survey_health(&mut survey.health, (index, id), &copies);
            self.survey_copies(&mut survey.copies, (index, id), &copies);
            survey.next_index = index + 1;
        }
        let is_finished = self.state.segments.iter_segments_from(survey.next_index).next().is_none();
        if is_finished {
            self.finish_health_survey(survey.health);
            self.finish_copy_survey(survey.copies);
        } else {
            survey.step_time = now + STEP_INTERVAL;
            self.service.segments.survey = Some(survey);
        }
        is_finished
    }
}
