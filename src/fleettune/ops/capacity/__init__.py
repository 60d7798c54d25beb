"""The buyer's question: how many servers, how much bandwidth and storage, and who finishes?"""
