# Warm memory
