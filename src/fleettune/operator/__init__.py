"""The commands with which a person runs a real cluster. Nothing else imports them but the console."""
