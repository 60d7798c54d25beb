"""What an operator may call a task."""

import re

TASK_NAME = re.compile(r"(?!c\d+$)[A-Za-z][\w.-]{0,39}", re.ASCII)
