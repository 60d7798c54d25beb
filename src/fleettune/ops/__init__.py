"""All that an operator uses: the deployment file, the supervisor, the commands, the dashboard and the capacity plan."""
