# Keepers: an old disk never votes
