# Slack
