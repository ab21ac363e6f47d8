"""Certificates for nodes with TLS."""

import subprocess
from pathlib import Path


def create_certificate(directory: Path, name: str, issuer: Path | None = None, host: str = "IP:127.0.0.1") -> Path:
    """Returns the certificate's file. Without `issuer`, it is self-signed and marked as a CA, as by default."""
    path = directory / f"{name}.pem"
    command: list[str | Path] = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "1"]
    command += ["-subj", f"/CN={name}", "-out", path, "-keyout", path.with_suffix(".key")]
    command += ["-addext", f"subjectAltName={host}"]
    if issuer:
        command += ["-CA", issuer, "-CAkey", issuer.with_suffix(".key"), "-addext", "basicConstraints=CA:FALSE"]
    else:
        command += ["-addext", "keyUsage=keyCertSign,digitalSignature"]
    subprocess.run(command, check=True, capture_output=True)
    return path
