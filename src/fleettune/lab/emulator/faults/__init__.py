"""What befalls servers, all of it done from outside their code and without root."""
