"""What a device makes of real files: templates, memory and changing histories."""
