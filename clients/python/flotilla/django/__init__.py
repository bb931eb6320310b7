"""The backend of Django: "ENGINE": "flotilla.django"."""
