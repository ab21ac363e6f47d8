//! Errors, with the reason codes of MQTT 5.

use listcast_group::{ErrorCode, OperationError};
use rmqtt_codec::error::DecodeError;

/// The reason codes that the server sends. Each kind of packet permits only some of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    Unspecified = 0x80,
    MalformedPacket = 0x81,
    ProtocolError = 0x82,
    ImplementationSpecific = 0x83,
    UnsupportedVersion = 0x84,
    InvalidClientId = 0x85,
    BadPassword = 0x86,
    NotAuthorized = 0x87,
    ServerBusy = 0x89,
    BadAuthenticationMethod = 0x8C,
    KeepAliveTimeout = 0x8D,
    TakenOver = 0x8E,
    InvalidFilter = 0x8F,
    InvalidTopic = 0x90,
    ReceiveMaximumExceeded = 0x93,
    InvalidTopicAlias = 0x94,
    PacketTooLarge = 0x95,
    RateTooHigh = 0x96,
    QuotaExceeded = 0x97,
    AdministrativeAction = 0x98,
    InvalidPayloadFormat = 0x99,
    UnsupportedSharing = 0x9E,
    ConnectionRateExceeded = 0x9F,
    MaximumConnectTime = 0xA0,
    UnsupportedWildcard = 0xA2,
}

/// Why a request or a connection fails.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub(crate) reason: Reason,
    pub(crate) message: String,
}

impl Reason {
    pub fn with_message(self, message: impl Into<String>) -> Refusal {
        Refusal { reason: self, message: message.into() }
    }

    /// Fails with `message` unless `condition` holds.
    pub fn require(self, condition: bool, message: std::fmt::Arguments) -> Result<(), Refusal> {
        if condition { Ok(()) } else { Err(self.with_message(message.to_string())) }
    }

    /// Returns the code of one kind of packet, or "unspecified error" if that kind lacks this one.
    pub fn convert_code<T: TryFrom<u8>>(self) -> T {
        let code = T::try_from(self as u8).or_else(|_| T::try_from(Self::Unspecified as u8));
        code.ok().expect("every kind of packet has the code 0x80")
    }
}

impl From<OperationError> for Refusal {
    fn from(error: OperationError) -> Self {
        let reason = match error.code {
            ErrorCode::Unauthorized | ErrorCode::Forbidden | ErrorCode::NotMember => Reason::NotAuthorized,
            ErrorCode::PayloadTooLarge => Reason::PacketTooLarge,
            ErrorCode::Overloaded | ErrorCode::Unavailable => Reason::ServerBusy,
            ErrorCode::StorageFull => Reason::QuotaExceeded,
            ErrorCode::TakenOver => Reason::TakenOver,
            _ => Reason::ImplementationSpecific,
        };
        reason.with_message(error.message)
    }
}

impl From<DecodeError> for Refusal {
    fn from(error: DecodeError) -> Self {
        let reason = match error {
            DecodeError::InvalidProtocol | DecodeError::UnsupportedProtocolLevel => Reason::UnsupportedVersion,
            DecodeError::InvalidClientId => Reason::InvalidClientId,
            DecodeError::MaxSizeExceeded { .. } => Reason::PacketTooLarge,
            _ => Reason::MalformedPacket,
        };
        reason.with_message(format!("cannot decode a packet: {error}"))
    }
}
