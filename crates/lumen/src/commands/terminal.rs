//! Output in which text from other peers cannot control a terminal.

use std::io::{self, IsTerminal, Write};

/// The first byte of the control characters U+0080 to U+009F in UTF-8.
const C1_LEAD_BYTE: u8 = 0xc2;

/// Stdout, which escapes control characters if it is a terminal.
pub(super) fn open_stdout() -> Box<dyn Write + Send> {
    let output = io::stdout();
    match output.is_terminal() {
        true => Box::new(EscapingWriter {
            output,
            has_lead_byte: false,
        }),
        false => Box::new(output),
    }
}

/// Writes control characters, except tabs and line feeds, as the escape sequences of JSON.
struct EscapingWriter<W> {
    output: W,
    /// Whether a [`C1_LEAD_BYTE`] is withheld until the next byte.
    has_lead_byte: bool,
}

impl<W: Write> Write for EscapingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut escaped = Vec::with_capacity(bytes.len());
        for &byte in bytes {
            let follows_lead_byte =
                std::mem::replace(&mut self.has_lead_byte, byte == C1_LEAD_BYTE);
            let is_c1_control = follows_lead_byte && matches!(byte, 0x80..=0x9f);
            if follows_lead_byte && !is_c1_control {
                escaped.push(C1_LEAD_BYTE);
            }
            if is_c1_control || (byte.is_ascii_control() && !matches!(byte, b'\t' | b'\n')) {
                write!(escaped, "\\u{byte:04x}")?;
            } else if !self.has_lead_byte {
                escaped.push(byte);
            }
        }
        self.output.write_all(&escaped)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

#[test]
fn control_characters_are_escaped_across_writes() -> io::Result<()> {
    let mut writer = EscapingWriter {
        output: Vec::new(),
        has_lead_byte: false,
    };
    for byte in "\x1b[2J\r\x7f\u{9b}5°…\t\n".bytes() {
        writer.write_all(&[byte])?;
    }
    assert_eq!(
        writer.output,
        "\\u001b[2J\\u000d\\u007f\\u009b5°…\t\n".as_bytes()
    );
    Ok(())
}
