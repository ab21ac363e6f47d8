//! Errors as HTTP responses.

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header::WWW_AUTHENTICATE},
    response::{IntoResponse, Response},
};
use listcast_frames::json::ErrorBody;
use listcast_group::{ErrorCode, OperationError};

pub(crate) struct ApiError {
    pub status: StatusCode,
    pub error: OperationError,
}

impl From<OperationError> for ApiError {
    fn from(error: OperationError) -> Self {
        let status = match error.code {
            ErrorCode::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorCode::InvalidRequest => StatusCode::BAD_REQUEST,
            ErrorCode::GroupNotFound => StatusCode::NOT_FOUND,
            ErrorCode::NotMember | ErrorCode::Forbidden => StatusCode::FORBIDDEN,
            ErrorCode::PayloadTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::StorageFull => StatusCode::INSUFFICIENT_STORAGE,
            ErrorCode::GroupExists
            | ErrorCode::Superseded
            | ErrorCode::SubscriberExists
            | ErrorCode::TakenOver
            | ErrorCode::IdempotencyConflict
            | ErrorCode::SequenceConflict
            | ErrorCode::AdminsConflict
            | ErrorCode::SessionExpired => StatusCode::CONFLICT,
        };
        Self { status, error }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(ErrorBody::from(self.error))).into_response();
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
